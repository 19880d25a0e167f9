/** @type {Content & { verdict_tables: Table[] }} The JSON form of Report in htmlreport.go. */
const report = readPageData();
const timelineView = new TimelineView(report.timeline, true);

/** @param {boolean} isPrinting */
function setPrintLayout(isPrinting) {
  document.body.classList.toggle("printing", isPrinting);
  timelineView.resetRange();
  // A ResizeObserver does not run before the page is printed.
  for (const chart of timelineView.charts) {
    chart.updateSize();
  }
}

renderSummary(report);
renderTables(getElement("verdict-tables"), report.verdict_tables, (index) => timelineView.showSlot(index));
renderTables(getElement("tables"), report.tables ?? [], (index) => timelineView.showSlot(index));
timelineView.setTimeline(report.timeline);
addEventListener("beforeprint", () => setPrintLayout(true));
addEventListener("afterprint", () => setPrintLayout(false));
