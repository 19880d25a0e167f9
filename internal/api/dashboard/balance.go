package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// maxNamedSites bounds the sites in one notice. The table of absent sites has all.
const maxNamedSites = 5

// deviationKinds describes the fields of client.Deviation. Each format takes the amount of load.
var deviationKinds = []struct {
	title, format, siteFormat string
	level                     webpage.Level
	getKilowatts              func(client.Deviation) int64
}{
	{
		"Not taken.", "Sites in maintenance do not shed %s of the output", "%s not taken", webpage.LevelAlarm,
		func(deviation client.Deviation) int64 { return deviation.UntakenKilowatts },
	},
	{
		"Unconfirmed.", "Absent sites may not shed %s of the output", "%s unconfirmed", webpage.LevelAlarm,
		func(deviation client.Deviation) int64 { return deviation.UnconfirmedKilowatts },
	},
	{
		"Still shed.", "Absent sites may still shed %s that the output has restored", "up to %s still shed", webpage.LevelAlarm,
		func(deviation client.Deviation) int64 { return deviation.StrandedKilowatts },
	},
	{
		"Missed rise.", "Absent sites shed %s more if a peer has passed them a rise that has ended since", "possibly %s more from a missed rise", webpage.LevelWarning,
		func(deviation client.Deviation) int64 { return deviation.PossiblyStrandedKilowatts },
	},
	{
		"Missed fall.", "Absent sites shed %s less if a peer has passed them a fall that has ended since", "possibly %s less from a missed fall", webpage.LevelWarning,
		func(deviation client.Deviation) int64 { return deviation.PossiblyRestoredKilowatts },
	},
}

// ListBalanceNotices returns a notice for each way in which the shed load can differ from the output.
func ListBalanceNotices(balance *client.Balance) (notices []webpage.Notice) {
	if balance.ShortfallKilowatts > 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "Shortfall.", Text: fmt.Sprintf(
			"The output exceeds the total sheddable load by %s, which no site sheds.", formatKilowatts(balance.ShortfallKilowatts))})
	}
	notices = append(notices, listFeederNotices(balance.Feeders)...)
	strandedKilowatts := balance.StrandedKilowatts
	if feeders := balance.Feeders; feeders != nil {
		notices, strandedKilowatts = append(notices, ListFeederWarnings(feeders.FeederDetails, formatKilowatts)...), strandedKilowatts-feeders.ClosingKilowatts
	}
	if strandedKilowatts > 0 && len(balance.Sites) == 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "Stranded.", Text: fmt.Sprintf(
			"%s may be off without an order or a confirmation. gridpact fleet --feeders names the sites.",
			formatKilowatts(strandedKilowatts))})
	}
	if balance.IsStrandedLoadIncomplete {
		text := "It is not known yet whether all other breakers close."
		if balance.PossiblyStrandedKilowatts > 0 {
			text += fmt.Sprintf(" At most %s can stay off.", formatKilowatts(balance.StrandedKilowatts+balance.PossiblyStrandedKilowatts))
		}
		notices = append(notices, webpage.Notice{
			Level: webpage.LevelWarning, Title: "Not final.", Text: text + " After the breaker timeout, gridpact fleet shows what stays off.",
		})
	}
	for _, kind := range deviationKinds {
		sites := formatLargestSites(balance.Sites, kind.getKilowatts)
		if sites == "" {
			continue
		}
		// Without sheddable loads there is no sum.
		amount := "some load"
		if kilowatts := kind.getKilowatts(balance.Deviation); kilowatts > 0 {
			amount = formatKilowatts(kilowatts)
		}
		text := fmt.Sprintf(kind.format+": %s.", amount, sites)
		notices = append(notices, webpage.Notice{Level: kind.level, Title: kind.title, Text: text})
	}
	return notices
}

// ListFeederWarnings returns the warnings for details. formatLoad takes kW.
func ListFeederWarnings(details client.FeederDetails, formatLoad func(int64) string) (notices []webpage.Notice) {
	if details.InoperableSiteCount > 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "No commands.", Text: fmt.Sprintf(
			"%s would move no breaker. A test order names them, and the causes.", webpage.FormatCount(details.InoperableSiteCount, "live site"))})
	}
	if details.FailedCount > 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "Failed to open.", Text: fmt.Sprintf(
			"%s did not open on command. gridpact fleet --feeders shows them as unconfirmed.", webpage.FormatCount(details.FailedCount, "breaker"))})
	}
	if details.UnverifiedKilowatts > 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "Unverified.", Text: fmt.Sprintf(
			"Breakers with %s of the shed load have no current report, and may have been closed. Check their gateways.", formatLoad(details.UnverifiedKilowatts))})
	}
	if details.IsRotationBlocked {
		notices = append(notices, webpage.Notice{
			Level: webpage.LevelWarning, Title: "No rotation.",
			Text: "Too many selected breakers have not reported open lately, so the open ones stay open. Check or inhibit them.",
		})
	}
	return notices
}

func listFeederNotices(feeders *client.FeederBalance) []webpage.Notice {
	switch {
	case feeders == nil:
	case feeders.ShedKilowatts == nil:
		return []webpage.Notice{{
			Level: webpage.LevelWarning, Title: "Unmeasured.",
			Text: "The shed load is unknown: no slot of the last 10 s has summed the feeder reports of all live sites.",
		}}
	case *feeders.ShortfallKilowatts > 0:
		return []webpage.Notice{{Level: webpage.LevelAlarm, Title: "Shortfall.", Text: fmt.Sprintf(
			"Open breakers shed %s, which is %s below the output. Breakers with %s of that are opening.",
			formatKilowatts(*feeders.ShedKilowatts), formatKilowatts(*feeders.ShortfallKilowatts), formatKilowatts(*feeders.UnconfirmedKilowatts))}}
	}
	return nil
}

// formatLargestSites returns "" if getKilowatts is 0 for all sites.
func formatLargestSites(sites []client.AbsentSite, getKilowatts func(client.Deviation) int64) string {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site client.AbsentSite) bool { return getKilowatts(site.Deviation) == 0 })
	slices.SortStableFunc(sites, func(a, b client.AbsentSite) int {
		return cmp.Compare(getKilowatts(b.Deviation), getKilowatts(a.Deviation))
	})
	var labels []string
	for _, site := range sites[:min(len(sites), maxNamedSites)] {
		labels = append(labels, formatKilowatts(getKilowatts(site.Deviation))+" at "+formatSite(site.Site))
	}
	if len(sites) > maxNamedSites {
		labels = append(labels, fmt.Sprintf("and %d more", len(sites)-maxNamedSites))
	}
	return strings.Join(labels, ", ")
}

// DescribeAbsentSite returns what site shed at its last contact, and how that differs from the output.
func DescribeAbsentSite(site client.AbsentSite) (lastValue, deviation string) {
	var parts []string
	for _, kind := range deviationKinds {
		if kilowatts := kind.getKilowatts(site.Deviation); kilowatts > 0 {
			parts = append(parts, fmt.Sprintf(kind.siteFormat, formatKilowatts(kilowatts)))
		}
	}
	if site.LastMaxKilowatts == nil {
		return "unknown", strings.Join(append(parts, "may keep an earlier value"), ", ")
	}
	if lastValue = formatKilowatts(*site.LastMaxKilowatts); site.HasNoContact {
		lastValue = "no contact since it was added"
	} else if *site.LastMinKilowatts != *site.LastMaxKilowatts {
		lastValue = webpage.FormatNumber(*site.LastMinKilowatts) + " to " + lastValue
	}
	return lastValue, cmp.Or(strings.Join(parts, ", "), "matches the output")
}

// NewAbsentSiteTable lists every site of the balance in status.
func NewAbsentSiteTable(status *client.Status) webpage.Table {
	table := webpage.Table{
		ID: "absent-sites", Title: "Load at absent sites", Columns: []string{"Site", "At its last contact", "Now"}, Note: "None.",
	}
	if status.Balance.Feeders != nil {
		table.Note = "Not listed with a feeder table. gridpact fleet --feeders --sites absent asks for it."
	}
	for _, site := range status.Balance.Sites {
		lastValue, deviation := DescribeAbsentSite(site)
		table.Note = "An absent site keeps its last value until it returns, or until it is switched locally."
		table.Rows = append(table.Rows, webpage.Row{
			Cells: []string{formatSite(site.Site), lastValue, deviation},
			Level: webpage.GetLevelIf(site.Deviation != client.Deviation{}, webpage.LevelWarning),
		})
	}
	if table.Note = describeStateAge(status) + table.Note; isStateUnknown(status) {
		table.Note = unknownStateNote
	}
	return table
}
