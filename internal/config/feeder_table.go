package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

const maxFeederTableBytes = 64 << 20

// Indexes of feederColumns.
const (
	feederColumnSite = iota
	feederColumnName
	feederColumnNominal
	feederColumnPriority
	feederColumnPoint
	feederColumnID
	feederColumnProtected
)

var feederColumns = []csvtable.Column{
	feederColumnSite: {Name: "site", Aliases: inventoryColumns[columnName].Aliases},
	feederColumnName: {Name: "feeder", Aliases: []string{"feeder name", "feeder id", "circuit", "circuit name"}},
	feederColumnNominal: {
		Name: "nominal_kw", Aliases: []string{"nominal", "nominal load", "nominal power", "load"},
		Units: csvtable.PowerUnits, HasThousands: true,
	},
	feederColumnPriority:  {Name: "priority", Aliases: []string{"priority class", "shed priority"}, IsData: isPriority},
	feederColumnPoint:     {Name: "point", Optional: true},
	feederColumnID:        {Name: "id", Optional: true},
	feederColumnProtected: {Name: "protected", Aliases: []string{"do not shed", "never shed"}, Optional: true},
}

type feederRow struct {
	namedFeeder
	foldedName string
	line       int
	hasPoint   bool
	// statedLabel is the field of the column id.
	statedLabel string
}

// feederReader is the state of reading one feeder table for the sites of config.
type feederReader struct {
	config *Config
	// findSite resolves the text of the site column.
	findSite   func(text string) (model.NodeID, error)
	rowsBySite [][]feederRow
	rowCount   int
	// linesByID holds the line of each stated ID.
	linesByID map[model.FeederID]int
	// formerPoints is the result of findFormerPoints.
	formerPoints map[model.NodeID]map[string]uint8
	// mayLackFormerPoints is set if a change that formerPoints omits can have removed a feeder.
	mayLackFormerPoints bool
}

// UnknownChanges stands in a history for the changes of an epoch whose predecessor the controller lacks.
var UnknownChanges = Change{Key: "unknown"}

// LoadFeeders returns a copy of config with the feeder table in the CSV file at path, and a warning for each part of
// the file that it skipped. Without a stated point, a feeder of config keeps its own, and so does one that a change in
// history has removed. A new one gets a point above all of those, unless history has UnknownChanges.
func LoadFeeders(path string, config *Config, format csvtable.Format, history ...Change) (edited *Config, warnings []string, err error) {
	content, err := inputfile.Read(path, maxFeederTableBytes)
	if err != nil {
		return nil, nil, err
	}
	edited = new(*config)
	// Like an inventory, the table does not state the epoch from which it stems.
	edited.Epoch = 0
	if policy := &edited.Cluster.Policy; len(policy.SheddableKilowatts) > 0 {
		policy.SheddableKilowatts = nil
		warnings = append(warnings, "the feeder table replaces sheddable_kw: sites get breaker commands, and no shares")
	}
	reader := feederReader{config: edited, findSite: newSiteFinder(config), formerPoints: findFormerPoints(history)}
	reader.mayLackFormerPoints = len(config.FeederNames) > 0 && slices.Contains(history, UnknownChanges)
	skipped, err := reader.readTable(content, format)
	if err == nil {
		err = checkStoredSize(edited)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return edited, slices.Concat(warnings, listSkippedWarnings(skipped), reader.listSiteWarnings()), nil
}

// parseFeederBlock is the inverse of formatFeederBlock. Its sites are IDs, so that a site can be renamed.
func (c *Config) parseFeederBlock(text string) error {
	if strings.TrimSpace(text) == "" {
		return nil
	}
	reader := feederReader{config: c, findSite: func(text string) (model.NodeID, error) {
		id, err := strconv.ParseUint(text, 10, 16)
		if err != nil || !c.Cluster.IsMember(model.NodeID(id)) {
			return 0, errors.New("expected the id of a controller that is not removed; with the entry of a site, delete its rows too")
		}
		return model.NodeID(id), nil
	}}
	if _, err := reader.readTable([]byte(text), csvtable.Format{}); err != nil {
		return fmt.Errorf("feeders, counting lines from its header: %w", err)
	}
	return nil
}

// encodeRecord returns a valid configuration as a controller stores it in epoch 1.
func encodeRecord(config *Config) []byte {
	return catalog.New(0, overlay.NewTopology(config.Cluster), Encode(config).Attachment, nil).GetCurrent().Record
}

// checkStoredSize refuses a configuration that is invalid, or too large for controllers to store and distribute.
func checkStoredSize(config *Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	record := encodeRecord(config)
	if len(record) > model.MaxConfigurationBytes {
		return fmt.Errorf("the stored configuration would have %d bytes, expected at most %d: shorten the feeders' names",
			len(record), model.MaxConfigurationBytes)
	}
	return nil
}

// newSiteFinder accepts another spelling of a member's name, unless that fits several members.
func newSiteFinder(config *Config) func(name string) (model.NodeID, error) {
	idsByName, idsByFoldedName := map[string]model.NodeID{}, map[string][]model.NodeID{}
	for _, id := range config.Cluster.ListMembers() {
		name := config.Controllers[id].Name
		idsByName[strings.ToLower(name)] = id
		idsByFoldedName[foldLabel(name)] = append(idsByFoldedName[foldLabel(name)], id)
	}
	return func(name string) (model.NodeID, error) {
		if id, found := idsByName[strings.ToLower(name)]; found {
			return id, nil
		}
		ids := idsByFoldedName[foldLabel(name)]
		if len(ids) != 1 {
			return 0, fmt.Errorf("matches the names of %d sites, expected 1", len(ids))
		}
		return ids[0], nil
	}
}

func (r *feederReader) readTable(content []byte, format csvtable.Format) (csvtable.Skipped, error) {
	r.rowsBySite = make([][]feederRow, len(r.config.Controllers))
	r.linesByID = map[model.FeederID]int{}
	skipped, failures := csvtable.ReadAll(content, format, feederColumns, r.addRow)
	for index, err := range failures {
		failures[index] = addFormatRemedy(err)
	}
	if err := checkSkippedColumns(skipped.Columns); err != nil {
		failures = append(failures, err)
	}
	if len(failures) > 0 {
		return skipped, errors.Join(failures...)
	}
	if r.rowCount == 0 {
		return skipped, errors.New("the table has no feeders, expected at least 1")
	}
	for site, rows := range r.rowsBySite {
		if err := r.assignPoints(model.NodeID(site), rows); err != nil {
			return skipped, err
		}
	}
	r.storeRows()
	return skipped, nil
}

// storeRows replaces the table of r.config. A row without an ID gets the one that it has in a new cluster.
func (r *feederReader) storeRows() {
	rows := slices.Concat(r.rowsBySite...)
	slices.SortFunc(rows, func(a, b feederRow) int { return model.CompareFeeders(a.Feeder, b.Feeder) })
	statedIDs := make(map[model.FeederID]bool, len(r.linesByID))
	for id := range r.linesByID {
		statedIDs[id] = true
	}
	feeders, lacksID := make([]namedFeeder, len(rows)), make([]bool, len(rows))
	for index, row := range rows {
		feeders[index], lacksID[index] = row.namedFeeder, row.statedLabel == ""
		if lacksID[index] {
			feeders[index].setLabel(findUnusedLabel(row.Feeder, statedIDs))
		} else {
			feeders[index].setLabel(row.statedLabel)
		}
	}
	r.config.setFeeders(feeders)
	if slices.Contains(lacksID, true) {
		r.config.lacksFeederID = lacksID
	}
}

func (r *feederReader) addRow(row csvtable.Row) error {
	parsed, err := r.parseRow(row)
	if err != nil {
		return err
	}
	rows := r.rowsBySite[parsed.Site]
	if r.rowCount == model.MaxFeeders || len(rows) == model.MaxFeedersPerSite {
		return fmt.Errorf("%w: expected at most %d feeders, and %d of one site",
			csvtable.ErrTooManyRows, model.MaxFeeders, model.MaxFeedersPerSite)
	}
	for _, earlier := range rows {
		if earlier.foldedName == parsed.foldedName {
			return row.WrapError(feederColumnName, fmt.Errorf("duplicates line %d", earlier.line))
		}
		if earlier.hasPoint && parsed.hasPoint && earlier.Point == parsed.Point {
			return row.WrapError(feederColumnPoint, fmt.Errorf("duplicates line %d", earlier.line))
		}
	}
	if parsed.statedLabel != "" {
		id := model.ComputeFeederID(parsed.statedLabel)
		if line, found := r.linesByID[id]; found {
			return row.WrapError(feederColumnID, fmt.Errorf("duplicates line %d, expected an id that is unique "+
				"among all sites; --ignore-column id gives each feeder a default one", line))
		}
		r.linesByID[id] = row.Line
	}
	r.rowsBySite[parsed.Site] = append(rows, parsed)
	r.rowCount++
	return nil
}

// parseRow reports the errors of all fields.
func (r *feederReader) parseRow(row csvtable.Row) (parsed feederRow, failure error) {
	if err := checkEncoding(row); err != nil {
		return parsed, err
	}
	addError := func(err error) {
		if err != nil && failure != nil {
			err = fmt.Errorf("%w; %w", failure, err)
		}
		failure = cmp.Or(err, failure)
	}
	site, err := r.findSite(norm.NFC.String(row.Fields[feederColumnSite]))
	if err != nil {
		addError(row.WrapError(feederColumnSite, err))
	}
	name := norm.NFC.String(row.Fields[feederColumnName])
	parsed = feederRow{foldedName: foldLabel(name), line: row.Line, hasPoint: row.Fields[feederColumnPoint] != ""}
	if err = validateLabel("feeder", name); err == nil && parsed.foldedName == "" {
		// A name such as ".." cannot be part of a URL.
		err = row.WrapError(feederColumnName, errors.New("expected a name with a letter or a digit"))
	}
	addError(err)
	priority, err := parsePriority(row)
	addError(err)
	// An exempt feeder may have no load, as a spare one does.
	kilowatts, err := row.ParseRounded(feederColumnNominal, float64(min(priority, 1)), model.MaxFeederKilowatts)
	addError(err)
	point := 0
	if parsed.hasPoint {
		point, err = row.ParseInteger(feederColumnPoint, 0, model.MaxFeedersPerSite-1)
		addError(err)
	}
	parsed.statedLabel = norm.NFC.String(row.Fields[feederColumnID])
	if parsed.statedLabel != "" {
		addError(validateLabel("id", parsed.statedLabel))
	}
	parsed.name = name
	parsed.Feeder = model.Feeder{Site: site, Point: uint8(point), Priority: priority, NominalKilowatts: uint32(kilowatts)}
	return parsed, failure
}

func isPriority(text string) bool {
	_, err := strconv.ParseUint(text, 10, 8)
	return err == nil || strings.EqualFold(text, exemptKeyword)
}

// parsePriority gives a protected feeder the priority exempt, whatever its own field says.
func parsePriority(row csvtable.Row) (uint8, error) {
	isProtected, err := parseProtection(row)
	if err != nil {
		return 0, err
	}
	if isProtected || strings.EqualFold(row.Fields[feederColumnPriority], exemptKeyword) {
		return model.PriorityExempt, nil
	}
	priority, err := row.ParseInteger(feederColumnPriority, 1, model.MaxFeederPriority)
	if err != nil {
		err = row.WrapError(feederColumnPriority, fmt.Errorf("expected 1 to %d or %s", model.MaxFeederPriority, exemptKeyword))
	}
	return uint8(priority), err
}

// assignPoints completes the rows of site. Equipment is wired to points, so neither the order of
// the rows nor the removal of one may give the point of a feeder in force to another feeder.
func (r *feederReader) assignPoints(site model.NodeID, rows []feederRow) error {
	table, nextPoint, removedIndex := r.config.Cluster.Policy.Feeders, 0, -1
	var linesByPoint [model.MaxFeedersPerSite]int
	statedIDs := make([]model.FeederID, len(rows))
	for index, row := range rows {
		if row.statedLabel != "" {
			statedIDs[index] = model.ComputeFeederID(row.statedLabel)
		}
		if row.hasPoint {
			linesByPoint[row.Point], nextPoint = row.line, max(nextPoint, int(row.Point)+1)
		}
	}
	for index, end := table.FindSite(site); index < end; index++ {
		point, foldedName := table[index].Point, foldLabel(r.config.FeederNames[index])
		nextPoint = max(nextPoint, int(point)+1)
		rowIndex := slices.Index(statedIDs, table[index].GetID())
		if rowIndex < 0 {
			rowIndex = slices.IndexFunc(rows, func(row feederRow) bool { return row.foldedName == foldedName })
		}
		if rowIndex < 0 && linesByPoint[point] == 0 {
			removedIndex = index
		}
		if rowIndex < 0 || rows[rowIndex].hasPoint {
			continue
		}
		if line := linesByPoint[point]; line != 0 {
			return fmt.Errorf("line %d: point=%d belongs to the feeder in line %d: state another point for one of them",
				line, point, rows[rowIndex].line)
		}
		rows[rowIndex].Point, rows[rowIndex].hasPoint = point, true
	}
	for _, point := range r.formerPoints[site] {
		nextPoint = max(nextPoint, int(point)+1)
	}
	for index := range rows {
		row := &rows[index]
		if point, found := r.formerPoints[site][row.foldedName]; found && !row.hasPoint {
			if other := slices.IndexFunc(rows, func(other feederRow) bool { return other.hasPoint && other.Point == point }); other >= 0 {
				return fmt.Errorf("line %d: feeder %q had point=%d, which belongs to the feeder in line %d: state its point",
					row.line, row.name, point, rows[other].line)
			}
			row.Point, row.hasPoint = point, true
		}
		if !row.hasPoint {
			if removedIndex >= 0 {
				return fmt.Errorf("line %d: feeder %q is new, and %q of the same site is missing, as if a spreadsheet had changed its name: "+
					"restore the name, or add the column point, with %d for the same breaker or %d for another one",
					row.line, row.name, r.config.FeederNames[removedIndex], table[removedIndex].Point, nextPoint)
			}
			if r.mayLackFormerPoints {
				return fmt.Errorf("line %d: feeder %q is new, and this controller lacks earlier epochs, in which a removed feeder can have had point=%d: "+
					"state its point in the column point, or ask a controller whose `gridpact config log` has every epoch", row.line, row.name, nextPoint)
			}
			if nextPoint == model.MaxFeedersPerSite {
				return fmt.Errorf("line %d: the site uses the highest point, %d: state a free one", row.line, nextPoint-1)
			}
			row.Point = uint8(nextPoint)
			nextPoint++
		}
	}
	return nil
}

func (r *feederReader) listSiteWarnings() []string {
	hasRows := func(id model.NodeID) bool { return len(r.rowsBySite[id]) > 0 }
	ids := slices.DeleteFunc(r.config.Cluster.ListMembers(), hasRows)
	if len(ids) == 0 {
		return nil
	}
	name := r.config.Controllers[ids[0]].Name
	return []string{fmt.Sprintf("sites without a feeder shed nothing: %d, such as %q", len(ids), name)}
}
