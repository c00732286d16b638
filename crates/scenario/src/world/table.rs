//! Reading the CSV files of stakes and of round trips, which people type or save from spreadsheets.

use std::error::Error;
use std::path::Path;

use csv::{ReaderBuilder, StringRecord, Trim};
use serde::de::DeserializeOwned;

use crate::scenario::ScenarioError;

/// Reads the rows of a file whose first line names some of `columns`, in any case and order. Empty
/// rows are skipped, and a file without rows is an error.
pub(super) fn read_csv<Row: DeserializeOwned>(
    path: &Path,
    columns: &[&str],
) -> Result<Vec<Row>, ScenarioError> {
    read_rows(path, columns).map_err(|error| ScenarioError::file(path, error))
}

fn read_rows<Row: DeserializeOwned>(
    path: &Path,
    columns: &[&str],
) -> Result<Vec<Row>, Box<dyn Error>> {
    let reader = ReaderBuilder::new().trim(Trim::All).has_headers(false).from_path(path)?;
    let mut lines = reader.into_records().collect::<Result<Vec<_>, _>>()?;
    lines.retain(|line| line.iter().any(|cell| !cell.is_empty()));
    let (header, rows) =
        lines.split_first().filter(|(_, rows)| !rows.is_empty()).ok_or("the file has no rows")?;
    let header = StringRecord::from_iter(header.iter().map(str::to_lowercase));

    // A further column is harmless, unless it may be an absent one under another name.
    let absent = columns.iter().find(|&&column| !header.iter().any(|name| name == column));
    let unknown = header.iter().find(|name| !columns.contains(name));
    if let (Some(absent), Some(unknown)) = (absent, unknown) {
        let columns = columns.join(",");
        Err(format!(
            "the first line has `{unknown}`, and no column `{absent}`: the columns are `{columns}`, \
             with commas between them"
        ))?;
    }
    Ok(rows.iter().map(|row| row.deserialize(Some(&header))).collect::<Result<_, _>>()?)
}
