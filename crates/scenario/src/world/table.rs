//! Reading the CSV files of stakes and of round trips, which people type or save from spreadsheets.

use std::error::Error;
use std::path::Path;

use csv::{ReaderBuilder, StringRecord, Trim};
use serde::de::DeserializeOwned;

use crate::scenario::ScenarioError;

const SEPARATORS: [u8; 3] = *b",;\t";

/// Reads the rows of a file whose header names some of `columns`, in any case and order. The header is the first line that
/// names the first of them, which holds numbers. Empty rows are skipped, and a file without rows is an error.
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
    let text = String::from_utf8(std::fs::read(path)?).or(Err("save this file as UTF-8"))?;
    let (numbers, all) = (columns[0], columns.join(","));
    let table = SEPARATORS.into_iter().find_map(|it| Table::split(&text, it, numbers));
    let table = table.ok_or_else(|| {
        format!(
            "no line names a column `{numbers}`: the columns are `{all}`, with commas, semicolons or \
             tabs between them"
        )
    })?;

    // A further column is harmless, unless it may be an absent one under another name.
    let absent = columns.iter().find(|&&column| !table.header.iter().any(|name| name == column));
    let unknown = table.header.iter().find(|name| !name.is_empty() && !columns.contains(name));
    if let (Some(absent), Some(unknown)) = (absent, unknown) {
        Err(format!(
            "the header has `{unknown}`, and no column `{absent}`: the columns are `{all}`"
        ))?;
    } else if table.rows.is_empty() {
        Err("the file has no rows")?;
    }
    let rows = table.rows.iter().map(|row| {
        let line = row.position().map_or(0, |it| it.line());
        table.read(row).map_err(|why| format!("line {line}: {why}").into())
    });
    rows.collect()
}

struct Table {
    separator: u8,
    header: StringRecord,
    /// The place of the column that holds numbers.
    numbers: usize,
    rows: Vec<StringRecord>,
}

impl Table {
    /// The table, if `separator` gives a line with a cell that names the column of `numbers`.
    fn split(text: &str, separator: u8, numbers: &str) -> Option<Self> {
        let mut reader = ReaderBuilder::new();
        reader.delimiter(separator).trim(Trim::All).has_headers(false).flexible(true);
        // Text in memory, with rows of any length, gives no error.
        let mut lines = reader.from_reader(text.as_bytes()).into_records().flatten();
        let (numbers, header) = lines.find_map(|line| {
            let names = StringRecord::from_iter(line.iter().map(str::to_lowercase));
            let place = names.iter().position(|name| name == numbers)?;
            Some((place, names))
        })?;
        let rows = lines.filter(|line| line.iter().any(|cell| !cell.is_empty())).collect();
        Some(Self { separator, header, numbers, rows })
    }

    fn read<Row: DeserializeOwned>(&self, row: &StringRecord) -> Result<Row, String> {
        const PLAINLY: &str =
            "write a point before the decimals, and nothing between the thousands";
        let cell = |place| row.get(place).unwrap_or("");
        let last_named = self.header.iter().enumerate().filter(|(_, it)| !it.is_empty()).last();
        let width = last_named.map_or(0, |(place, _)| place + 1);
        if row.iter().skip(width).any(|cell| !cell.is_empty()) {
            return Err(format!("it has more cells than the header; in a number, {PLAINLY}"));
        }
        let number = cell(self.numbers);
        if !number.parse().is_ok_and(|it: f64| it.is_finite() && it >= 0.0) {
            return Err(format!("`{number}` is not a plain number from 0 up; {PLAINLY}"));
        }
        // Where spreadsheets write semicolons, a point groups the thousands.
        let may_be_grouped = number.split_once('.').is_some_and(|(whole, rest)| {
            (1..=3).contains(&whole.len()) && whole != "0" && rest.len() == 3
        });
        if self.separator == b';' && may_be_grouped {
            let grouped = number.replace('.', "");
            return Err(format!("`{number}` has two meanings; write {grouped} or {number}0"));
        }
        let cells = StringRecord::from_iter((0..self.header.len()).map(cell));
        cells.deserialize(Some(&self.header)).map_err(|error| match error.kind() {
            csv::ErrorKind::Deserialize { err, .. } => err.kind().to_string(),
            _ => error.to_string(),
        })
    }
}
