package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
)

// describeSource returns USER@HOST:PATH.
func describeSource(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	return formatSource(path)
}

// formatSource returns USER@HOST:origin. A digest stands for the end of one that is too long.
func formatSource(origin string) string {
	userName := strconv.Itoa(os.Getuid())
	if account, err := user.Current(); err == nil {
		userName = account.Username
	}
	// Without either, the source is less specific.
	hostName, _ := os.Hostname()
	source := escapeForTerminal(userName + "@" + hostName + ":" + origin)
	if len(source) <= client.MaxSourceBytes {
		return source
	}
	suffix := fmt.Sprintf("...%.8x", sha256.Sum256([]byte(source)))
	return strings.ToValidUTF8(source[:client.MaxSourceBytes-len(suffix)], "") + suffix
}

// checkBaseEpoch returns an error if changes, which lead from currentEpoch to a file that stems from baseEpoch, would undo a change since.
func checkBaseEpoch(ctx context.Context, controller *client.Client, baseEpoch, currentEpoch int64, source string, changes []client.ConfigurationChange) error {
	if baseEpoch > currentEpoch {
		return fmt.Errorf("stems from epoch %[1]d, but this controller has only epoch %[2]d; ask one that is up to date. "+
			"If a restore has lost the later epochs, add --base-epoch %[2]d", baseEpoch, currentEpoch)
	}
	if baseEpoch == currentEpoch || len(changes) == 0 {
		return nil
	}
	epochs, err := controller.ListEpochs(ctx, baseEpoch)
	if err != nil {
		return fmt.Errorf("cannot be compared with the later epochs: %w", err)
	}
	if problem := describeUndoneChanges(baseEpoch, epochs, source, changes); problem != "" {
		return fmt.Errorf("%s\nRepeat the edit in the output of `gridpact config show`, or add --base-epoch %d to apply the file as it is", problem, currentEpoch)
	}
	return nil
}

// describeUndoneChanges returns "" if changes undo nothing in epochs, which are those after baseEpoch.
func describeUndoneChanges(baseEpoch int64, epochs []client.Epoch, source string, changes []client.ConfigurationChange) string {
	fileEpoch := baseEpoch
	// A file that was applied before stems from the epoch that it made, whatever its epoch key says. But an old copy can
	// have replaced it, so it ends no exemption.
	for _, epoch := range epochs {
		if epoch.Source == source {
			baseEpoch = epoch.Number
		}
	}
	changesByKey := map[string][]client.ConfigurationChange{}
	for _, change := range changes {
		changesByKey[change.Key] = append(changesByKey[change.Key], change)
	}
	var lines []string
	for _, epoch := range epochs {
		// An automatic epoch changes only substitutes, and so do all since its EditedEpoch.
		if epoch.EditedEpoch != 0 && (epoch.Changes != nil || epoch.EditedEpoch <= fileEpoch) {
			continue
		}
		isUndone := isReversal
		if epoch.Number <= baseEpoch {
			isUndone = config.EndsExemption
		}
		// The unknown changes can have set any value that is in force.
		mayUndo := func(later client.ConfigurationChange) bool {
			return config.EndsExemption(config.Change{Key: later.Key, New: later.Old}, later)
		}
		if epoch.Changes == nil && (epoch.Number > baseEpoch || slices.ContainsFunc(changes, mayUndo)) {
			return fmt.Sprintf("stems from epoch %d, and this controller lacks epoch %d to tell whether it would undo a change or end an exemption.", baseEpoch, epoch.Number-1)
		}
		undone := slices.DeleteFunc(slices.Clone(epoch.Changes), func(earlier client.ConfigurationChange) bool {
			candidates := changes
			// Only a change of the same feeder undoes one, and a scan would be quadratic in the rows of the table.
			if config.IsFeederChange(earlier) {
				candidates = changesByKey[earlier.Key]
			}
			return !slices.ContainsFunc(candidates, func(later client.ConfigurationChange) bool { return isUndone(earlier, later) })
		})
		if len(undone) > 0 {
			lines = append(append(lines, describeEpoch(epoch)), formatChanges(undone)...)
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return fmt.Sprintf("stems from epoch %d, and would undo these later changes:\n%s", baseEpoch, strings.Join(lines, "\n"))
}

// revertsElement reports whether later adds an element to a list from which earlier has removed it, or the reverse.
func revertsElement(earlier, later client.ConfigurationChange) bool {
	listElements := func(list string) []string { return strings.Fields(strings.Trim(list, "[]")) }
	return slices.ContainsFunc(slices.Concat(listElements(earlier.Old), listElements(earlier.New)), func(element string) bool {
		isIn := func(list string) bool { return slices.Contains(listElements(list), element) }
		return isIn(earlier.Old) != isIn(earlier.New) && isIn(later.Old) != isIn(later.New) && isIn(later.New) == isIn(earlier.Old)
	})
}

// isReversal reports whether later restores what earlier has replaced. A site that returns has a new ID, and so another key.
func isReversal(earlier, later client.ConfigurationChange) bool {
	isEntry := func(change client.ConfigurationChange) bool {
		return change.Site != "" && strings.HasSuffix(change.Key, "]")
	}
	switch {
	case earlier.Key == later.Key && config.IsFeederChange(earlier):
		return config.RevertsFeederChange(earlier, later)
	case earlier.Key == later.Key && (strings.HasPrefix(earlier.Old, "[") || strings.HasPrefix(earlier.New, "[")):
		return earlier.Old == later.New || revertsElement(earlier, later)
	case isEntry(earlier) && isEntry(later) && earlier.New == "":
		return later.Old == "" && config.IsSameName(earlier.Site, later.Site)
	case isEntry(earlier) && earlier.New == "" && config.IsSameName(earlier.Site, later.Site):
		// The file gives a site that has returned a value of its removed entry.
		_, key, _ := strings.Cut(later.Key, "].")
		field := ", " + key + ": " + later.New
		return strings.Contains(earlier.Old, field+", ") || strings.HasSuffix(earlier.Old, field+"}")
	case strings.HasSuffix(earlier.Key, "].name") && isEntry(later):
		// An inventory undoes a rename by removing the site, and adding one with the old name.
		return earlier.Key == later.Key+".name" || later.Old == "" && config.IsSameName(earlier.Old, later.Site)
	case isEntry(earlier) && earlier.Old == "" && later.Key == earlier.Key+".name":
		// The file has added another site under the same ID.
		return true
	case earlier.Key == later.Key && strings.HasSuffix(earlier.Key, "].sheddable_kw"):
		// An absent load is listed as 0 once any site has one.
		return cmp.Or(earlier.Old, "0") == cmp.Or(later.New, "0")
	case earlier.Key == config.CommitteeKey && earlier.New != later.Old:
		return false
	default:
		return earlier.Key == later.Key && earlier.Old == later.New
	}
}
