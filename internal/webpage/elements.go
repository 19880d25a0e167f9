package webpage

// Level is the severity with which an element is colored. The zero value is neutral.
type Level string

// Levels.
const (
	LevelGood    Level = "good"
	LevelWarning Level = "warning"
	LevelAlarm   Level = "alarm"
)

// GetLevelIf returns level if isActive, and otherwise the neutral level.
func GetLevelIf(isActive bool, level Level) Level {
	if isActive {
		return level
	}
	return ""
}

// Content is what both pages display. Every string in it is displayed as text.
type Content struct {
	Title    string   `json:"title"`
	Subtitle string   `json:"subtitle"`
	Notices  []Notice `json:"notices,omitempty"`
	Figures  []Figure `json:"figures,omitempty"`
	Timeline Timeline `json:"timeline"`
	Tables   []Table  `json:"tables,omitempty"`
}

// Notice is a banner at the top of the page. Its Title identifies it between updates.
type Notice struct {
	Level Level  `json:"level"`
	Title string `json:"title"`
	Text  string `json:"text"`
}

// Figure is one labelled value.
type Figure struct {
	Label string `json:"label"`
	Value string `json:"value"`
	Note  string `json:"note"`
	Level Level  `json:"level"`
}

// Table is a list with a heading. Without rows, only its Title and Note are displayed.
type Table struct {
	// ID is the ID of the table's element.
	ID      string   `json:"id"`
	Title   string   `json:"title"`
	Note    string   `json:"note"`
	Columns []string `json:"columns"`
	Rows    []Row    `json:"rows,omitempty"`
}

// Row is one row of a Table.
type Row struct {
	Cells []string `json:"cells"`
	Level Level    `json:"level"`
	// SlotIndex, unless nil, makes the first cell a button that shows Timeline.Slots[*SlotIndex] in the charts.
	SlotIndex *int64 `json:"slot_index,omitzero"`
}
