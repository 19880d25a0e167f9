package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

const maxInventoryBytes = 16 << 20

var errEmptyAddress = errors.New(`address="", expected an IP address, or yes in the column edge`)

// SiteDefaults holds the values of a controller that has none of its own. A nil field stands for none.
type SiteDefaults struct {
	Link                            model.Link
	SheddableKilowatts, ProposalCap *uint32
}

// InventoryOptions holds what an inventory does not state.
type InventoryOptions struct {
	Format    csvtable.Format
	MaxFaults int
	// DefaultPort is for addresses without a port.
	DefaultPort int
	SiteDefaults
}

// inventory is the state of one LoadInventory call.
type inventory struct {
	InventoryOptions
	rows     []inventoryRow
	warnings []string
	// knownEdges holds the folded names of the edge sites in force. They remain such if no row describes its link.
	knownEdges map[string]bool
}

// LoadInventory reads a CSV file with a row for each controller; see docs/configuration.md. It returns a configuration that the
// caller completes and validates, and a warning for each part of the file that it skipped or reinterpreted.
func LoadInventory(path string, options InventoryOptions) (config *Config, warnings []string, err error) {
	source := &inventory{InventoryOptions: options}
	if err := source.readRows(path); err != nil {
		return nil, nil, err
	}
	if config, err = source.buildConfig(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, source.warnings, nil
}

func (i *inventory) readRows(path string) error {
	skipped, err := csvtable.ReadFile(path, maxInventoryBytes, i.Format, inventoryColumns, i.addRow)
	if err != nil {
		return addFormatRemedy(err)
	}
	i.warnings = append(i.warnings, listSkippedWarnings(skipped)...)
	if len(i.rows) < model.MinControllers {
		return fmt.Errorf("%s: %d controllers, expected at least %d", path, len(i.rows), model.MinControllers)
	}
	return nil
}

func (i *inventory) addWarning(format string, arguments ...any) {
	i.warnings = append(i.warnings, fmt.Sprintf(format, arguments...))
}

func (i *inventory) addRow(row csvtable.Row) error {
	parsed, err := parseInventoryRow(row, i.DefaultPort)
	if err != nil {
		return err
	}
	// A row of totals is skipped only if it is refused here. The link classes are not known yet.
	mayBeEdge := getValueOr(parsed.link.IsEdge, i.Link.IsEdge) || parsed.linkClass != "" || i.isKnownEdge(&parsed)
	switch {
	case parsed.Address.IsValid():
	case !mayBeEdge:
		return errEmptyAddress
	case parsed.Zone == "":
		return validateLabel("zone", parsed.Zone)
	}
	if len(i.rows) == model.MaxControllers {
		return fmt.Errorf("expected at most %d controllers", model.MaxControllers)
	}
	i.rows = append(i.rows, parsed)
	return nil
}

func (i *inventory) buildConfig() (*Config, error) {
	i.mergeZones(nil)
	classes, err := i.listLinkClasses(nil)
	if err := cmp.Or(err, i.sortByID(), i.validateRows(classes)); err != nil {
		return nil, err
	}
	config := New(i.listControllers(), i.MaxFaults)
	config.LinkClasses, config.Cluster.Link = classes, i.Link
	i.setLoads(&config.Cluster.Policy)
	if err := i.setGroups(&config.Cluster, &model.Cluster{}); err != nil {
		return nil, err
	}
	if err := cmp.Or(i.setLinks(&config.Cluster, classes), i.setCommittee(&config.Cluster)); err != nil {
		return nil, err
	}
	config.Cluster.Cells = hubs.AssignCells(&config.Cluster)
	return config, nil
}

func (i *inventory) listControllers() (controllers []Controller) {
	for _, row := range i.rows {
		controllers = append(controllers, row.Controller)
	}
	return controllers
}

func (i *inventory) isKnownEdge(row *inventoryRow) bool {
	return len(i.knownEdges) > 0 && i.knownEdges[foldLabel(row.Name)]
}

// hasLinks reports whether any row describes its link.
func (i *inventory) hasLinks() bool {
	return slices.ContainsFunc(i.rows, func(row inventoryRow) bool { return row.linkClass != "" || row.link != linkDocument{} })
}

// validateRows also gives each edge site without an address the default one.
func (i *inventory) validateRows(classes []LinkClass) error {
	baseLinks, hasLinks, stated := i.indexBaseLinks(classes), i.hasLinks(), i.listControllers()
	isEdge := func(index model.NodeID) bool {
		row := &i.rows[index]
		return row.link.applyTo(baseLinks[row.linkClass]).IsEdge || !hasLinks && i.isKnownEdge(row)
	}
	for index := range i.rows {
		switch row := &i.rows[index]; {
		case row.Address.IsValid():
		case isEdge(model.NodeID(index)):
			row.Address = completeEdgeAddress(row.Address.Port(), stated)
		default:
			return fmt.Errorf("line %d: %w", row.line, errEmptyAddress)
		}
	}
	all := model.NewCluster(len(i.rows), 0, 1)
	return validateControllers(i.listControllers(), all.ListMembers(), isEdge, func(index model.NodeID) string {
		return fmt.Sprint("line ", i.rows[index].line)
	})
}

// mergeZones gives zones with nearly equal names the spelling in knownNames, or else that of the first row.
func (i *inventory) mergeZones(knownNames []string) {
	spellings, isReported := map[string]string{}, map[string]bool{}
	for _, name := range slices.Backward(knownNames) {
		spellings[foldLabel(name)] = name
	}
	for index := range i.rows {
		row, key := &i.rows[index], foldLabel(i.rows[index].Zone)
		spellings[key] = cmp.Or(spellings[key], row.Zone)
		if row.Zone == "" || slices.Contains(knownNames, row.Zone) {
			continue
		}
		if !strings.EqualFold(row.Zone, spellings[key]) && !isReported[row.Zone] {
			i.addWarning("line %d: read zone %.64q as %.64q", row.line, row.Zone, spellings[key])
		}
		row.Zone, isReported[row.Zone] = spellings[key], true
	}
}

// listLinkClasses defines each class by its first row, and gives the later rows of the class its spelling.
// A class among known keeps its spelling and the figures that the row omits, or all of them if it has no row.
func (i *inventory) listLinkClasses(known []LinkClass) (classes []LinkClass, err error) {
	names, unused := map[string]string{}, slices.Clone(known)
	for index := range i.rows {
		row, key := &i.rows[index], foldLabel(i.rows[index].linkClass)
		if row.linkClass != "" && names[key] == "" {
			class, knownIndex := LinkClass{row.linkClass, i.Link}, slices.IndexFunc(unused, func(class LinkClass) bool { return foldLabel(class.Name) == key })
			if knownIndex >= 0 {
				class = unused[knownIndex]
				unused = slices.Delete(unused, knownIndex, knownIndex+1)
			}
			class.Link = row.link.applyTo(class.Link)
			if err := cmp.Or(validateLabel("link", class.Name), class.Link.Validate()); err != nil {
				return nil, fmt.Errorf("line %d: %w", row.line, err)
			}
			if row.link == (linkDocument{}) && knownIndex < 0 {
				i.addWarning("line %d: link %q has no rate_kbit_s, delay_ms or other figure in its first row, so it is the default link", row.line, class.Name)
			}
			classes, names[key] = append(classes, class), class.Name
		}
		if row.linkClass != "" {
			row.linkClass = names[key]
		}
	}
	return append(classes, unused...), nil
}

// sortByID applies the id column, unless it is absent or empty.
func (i *inventory) sortByID() error {
	if !slices.ContainsFunc(i.rows, func(row inventoryRow) bool { return row.id != nil }) {
		return nil
	}
	sorted := make([]inventoryRow, len(i.rows))
	for _, row := range i.rows {
		switch {
		case row.id == nil:
			return fmt.Errorf("line %d: id is empty, expected one in every row or in none", row.line)
		case *row.id >= len(sorted):
			return fmt.Errorf("line %d: id=%d, expected 0 to %d: %s", row.line, *row.id, len(sorted)-1, idRemedy)
		case sorted[*row.id].id != nil:
			return fmt.Errorf("line %d: id=%d duplicates line %d", row.line, *row.id, sorted[*row.id].line)
		}
		sorted[*row.id] = row
	}
	i.rows = sorted
	return nil
}

// indexBaseLinks returns the link of each class by its name, and the default link under "".
func (i *inventory) indexBaseLinks(classes []LinkClass) map[string]model.Link {
	baseLinks := map[string]model.Link{"": i.Link}
	for _, class := range classes {
		baseLinks[class.Name] = class.Link
	}
	return baseLinks
}

func (i *inventory) setLinks(cluster *model.Cluster, classes []LinkClass) error {
	baseLinks := i.indexBaseLinks(classes)
	for _, row := range i.rows {
		link := row.link.applyTo(baseLinks[row.linkClass])
		if err := link.Validate(); err != nil {
			return fmt.Errorf("line %d: %w", row.line, err)
		}
		cluster.Links = append(cluster.Links, link)
	}
	return nil
}

func (i *inventory) setLoads(policy *model.Policy) {
	policy.SheddableKilowatts = collectValues(i.rows, 0, func(row inventoryRow) *uint32 { return cmp.Or(row.sheddableKilowatts, i.SheddableKilowatts) })
	policy.ProposalCaps = collectValues(i.rows, model.NoProposalCap, func(row inventoryRow) *uint32 { return cmp.Or(row.proposalCap, i.ProposalCap) })
	index := slices.IndexFunc(i.rows, func(row inventoryRow) bool { return row.sheddableKilowatts == nil && !row.isRemoved })
	if index >= 0 && policy.SheddableKilowatts != nil && i.SheddableKilowatts == nil {
		i.addWarning("line %d: sheddable_kw is empty; this and any other such site sheds nothing", i.rows[index].line)
	}
}

// setCommittee applies the acceptor column, unless it is absent or empty.
func (i *inventory) setCommittee(cluster *model.Cluster) error {
	hasColumn := false
	for id, row := range i.rows {
		if hasColumn = hasColumn || row.isAcceptor != nil; getValueOr(row.isAcceptor, false) {
			cluster.Committee = append(cluster.Committee, model.NodeID(id))
		}
	}
	if expected := model.GetCommitteeSize(len(i.rows), i.MaxFaults); hasColumn && len(cluster.Committee) != expected {
		return fmt.Errorf("the acceptor column marks %d controllers, expected %d for max_faults=%d, or an empty column", len(cluster.Committee), expected, i.MaxFaults)
	}
	return nil
}
