package fleetview

import (
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// maxNamedItems bounds the sites or groups in one notice.
const maxNamedItems = 8

var inoperableCauses = map[client.InoperableReason]string{
	client.InoperableInhibited: "all of its feeders are inhibited",
	client.InoperableNoGateway: "no gateway reads its commands",
	client.InoperableWaiting:   "it waits for its peers; its status names the cause",
	client.InoperableDisarmed:  "it is not armed",
}

// DescribeInoperableReason returns a clause about a site.
func DescribeInoperableReason(reason client.InoperableReason) string { return inoperableCauses[reason] }

func nameSite(site client.Site) string { return fmt.Sprintf("%s (site %d)", site.Name, site.ID) }

// joinLabels takes the labels of at least the first maxNamedItems of itemCount items.
func joinLabels(labels []string, itemCount int) string {
	labels = labels[:min(len(labels), maxNamedItems)]
	text := strings.Join(labels, ", ")
	if itemCount > len(labels) {
		text += ", and " + webpage.FormatNumber(itemCount-len(labels)) + " more"
	}
	return text + "."
}

// listPageNotices puts the names of the sites and groups with a problem before ListNotices, also while the others
// cover the output.
func listPageNotices(content *Content) (notices []webpage.Notice) {
	fleet := content.Fleet
	addNotice := func(level webpage.Level, title string, labels []string, itemCount int) {
		if len(labels) > 0 {
			notices = append(notices, webpage.Notice{Level: level, Title: title, Text: joinLabels(labels, itemCount)})
		}
	}
	var shortGroups []string
	for _, group := range content.Groups.Groups {
		if isPositive(group.MissingKilowatts) {
			shortGroups = append(shortGroups, formatMegawatts(group.MissingKilowatts)+" in "+group.Name)
		}
	}
	addNotice(webpage.LevelAlarm, "Missing in groups:", shortGroups, len(shortGroups))
	labelsByState := map[client.SiteState][]string{}
	for _, site := range content.AbsentSites {
		labelsByState[site.State] = append(labelsByState[site.State], nameSite(site.Site))
	}
	addState := func(level webpage.Level, title string, state client.SiteState) {
		addNotice(level, title, labelsByState[state], len(labelsByState[state]))
	}
	addState(webpage.LevelAlarm, "Down or cut off:", client.SiteDown)
	addState(webpage.LevelAlarm, "Fenced:", client.SiteFenced)
	addState(webpage.LevelWarning, "In maintenance:", client.SiteMaintenance)
	if feeders := fleet.Feeders; feeders != nil && len(feeders.Inoperable) > 0 && fleet.NotArmedReason == "" {
		var labels []string
		for _, site := range feeders.Inoperable {
			labels = append(labels, fmt.Sprintf("%s: %s", nameSite(site.Site), DescribeInoperableReason(site.Reason)))
		}
		addNotice(webpage.LevelWarning, "Inhibited or inoperable:", labels, feeders.InoperableSiteCount)
		// The general notice would only repeat their number.
		feeders = new(*feeders)
		feeders.InoperableSiteCount, fleet.Feeders = 0, feeders
	}
	return append(notices, ListNotices(&fleet)...)
}
