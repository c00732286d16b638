//! Drawing `kestrel top`: the node's state above, its slots and charts in the middle, and its peers below.

use kestrel_protocol::{MemberRow, PeerTable};
use ratatui::Frame;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Borders, Paragraph, RenderDirection, Row, Sparkline, Table};

use super::model::{Model, Sample, Snapshot};
use crate::client::peers::text::{self, or_unknown};
use crate::client::status;

pub fn draw(frame: &mut Frame, model: &Model) {
    let header = header(model);
    let [top, middle, bottom] =
        Layout::vertical([Length(header.len() as u16), Fill(3), Fill(2)]).areas(frame.area());
    let width = if has_lanes(model) { 44 } else { 38 };
    let [left, right] = Layout::horizontal([Length(width), Fill(1)]).spacing(2).areas(middle);
    frame.render_widget(Paragraph::new(header), top);
    frame.render_widget(slots(model), left);
    draw_charts(frame, model, right);
    frame.render_widget(peers(&model.latest.peers, bottom.height.into()), bottom);
}

fn header(model: &Model) -> Vec<Line<'static>> {
    let Snapshot { status, peers } = &model.latest;
    let state = match &model.failure {
        Some(why) => format!("NO ANSWER, so all this is old: {why}").red(),
        None => match status::state(status) {
            state if status::HEALTHY.contains(&&*state) => state.green(),
            state => state.red(),
        },
    };
    let [tip, root] = [status.tip, status.root]
        .map(|block| block.map_or("genesis".into(), |block| block.slot.to_string()));
    let slot = status.slot.map_or("none".into(), |slot| slot.to_string());
    let lines = [
        Line::from(vec![format!("{:.8} ", status.key).bold(), state.bold()]),
        Line::from(format!("slot     {slot}; the tip is {tip}, and the root is {root}")),
    ];
    let roots = status.lanes.iter().map(|lane| lane.root.map(|root| root.slot)).zip(0..);
    let oldest =
        roots.min().filter(|_| has_lanes(model) && !status.without_ledger).map(|(root, lane)| {
            let root = root.map_or("genesis".into(), |slot| slot.to_string());
            format!("lanes    {}; lane {lane} has the oldest root, {root}", status.lanes.len())
        });
    lines
        .into_iter()
        .chain(oldest.into_iter().chain(text::summary(peers)).map(Line::from))
        .collect()
}

fn has_lanes(model: &Model) -> bool {
    !model.latest.status.lane_count().is_one()
}

fn slots(model: &Model) -> Table<'static> {
    let rows = model.rows().map(|(slot, lane, row)| {
        let outcome = if row.is_equivocated { "equivocated" } else { row.outcome };
        let size = row.bytes.map(|bytes| format!("{:.2}MB", f64::from(bytes) / 1e6));
        let wait =
            row.bytes.map(|_| or_unknown(row.wait.map(|it| format!("{}ms", it.as_millis()))));
        let [size, wait] = [size, wait].map(|cell| format!("{:>7}", cell.unwrap_or_default()));
        Row::new([slot.to_string(), outcome.into(), size, wait, format!("{:>5}", lane.0)])
            .style(red_if(row.is_trouble || row.is_equivocated))
    });
    let widths = [Fill(1), Length(11), Length(7), Length(7)];
    Table::new(rows, widths.into_iter().chain(has_lanes(model).then_some(Length(5))))
        .header(Row::new(["SLOT", "OUTCOME", "   SIZE", "   WAIT", "WORST"]).bold())
        .block(titled(" slots ".into()))
}

fn draw_charts(frame: &mut Frame, model: &Model, area: Rect) {
    let waits = model.rows().map(|(.., row)| Some(row.wait?.as_secs_f64() * 1e3));
    let sampled =
        |value: fn(&Sample) -> Option<f64>| Vec::from_iter(model.samples.iter().map(value));
    let charts = [
        ("wait, ms", Vec::from_iter(waits), Color::Cyan),
        ("loss, %", sampled(|it| Some(100.0 * it.loss?)), Color::Yellow),
        ("in, Mbit/s", sampled(|it| it.mbit_in), Color::Green),
        ("out, Mbit/s", sampled(|it| it.mbit_out), Color::Blue),
    ];
    let areas = Layout::vertical([Fill(1); 4]).areas::<4>(area);
    for ((name, mut values, color), area) in charts.into_iter().zip(areas) {
        values.truncate(area.width.into());
        let [latest, peak] =
            [values.first().copied().flatten(), values.iter().flatten().copied().reduce(f64::max)]
                .map(|value| or_unknown(value.map(|value| format!("{value:.1}"))));
        // The bars are whole numbers, and are scaled to the peak.
        let bars = values.iter().map(|value| value.map(|value| (value * 1e3) as u64));
        let chart = Sparkline::default().data(bars).direction(RenderDirection::RightToLeft);
        let block = titled(format!(" {name}: {latest}, peak {peak} "));
        frame.render_widget(chart.fg(color).block(block), area);
    }
}

/// A follower's upstreams, and then as many members as may fit, with those in trouble first.
fn peers(table: &PeerTable, height: usize) -> Paragraph<'static> {
    let is_troubled = |member: &MemberRow| {
        member.contact.is_up == Some(false) || member.is_suspect || member.is_demoted == Some(true)
    };
    let (troubled, well): (Vec<_>, Vec<_>) = table.members.iter().partition(|it| is_troubled(it));
    let shown = Vec::from_iter(troubled.iter().chain(&well).take(height).copied());
    let styled = |lines: Vec<String>, is_red: Vec<bool>| {
        let styles = [Style::new().bold()].into_iter().chain(is_red.into_iter().map(red_if));
        lines.into_iter().zip(styles).map(|(line, style)| Line::styled(line, style))
    };
    let is_down = table.upstreams.iter().map(|it| it.contact.is_up == Some(false));
    let upstreams = styled(text::guests("UPSTREAM", &table.upstreams), is_down.collect());
    let members =
        styled(text::members(table, &shown), shown.iter().copied().map(is_troubled).collect());
    let title = format!(
        " {} other members, {} in trouble; {} followers ",
        table.members.len(),
        troubled.len(),
        table.followers.len(),
    );
    let block = titled(title).title(Line::from(" q leaves ").right_aligned());
    Paragraph::new(Vec::from_iter(upstreams.chain(members))).block(block)
}

fn titled(title: String) -> Block<'static> {
    Block::new().borders(Borders::TOP).title(title)
}

fn red_if(is_trouble: bool) -> Style {
    if is_trouble { Style::new().red() } else { Style::new() }
}
