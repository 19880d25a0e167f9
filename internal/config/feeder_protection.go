package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/csvtable"
)

// descriptiveColumns are the headers, in the form of csvtable.NormalizeName, that a feeder table can have without effect.
// Any other unread column can restrict shedding under a name that no list anticipates, such as "Life support".
var descriptiveColumns = []string{
	"note", "notes", "comment", "comments", "remark", "remarks", "description", "customers", "customercount",
	"voltage", "voltagekv", "kv", "region", "area", "zone", "district", "address", "latitude", "longitude",
	"loadkw", "loadmw", "peakkw", "peakmw", "peakload", "peakloadkw", "peakloadmw",
}

// checkSkippedColumns refuses the unread columns of a feeder table that are not descriptive.
func checkSkippedColumns(columns []string) error {
	unknown := slices.DeleteFunc(slices.Clone(columns), func(name string) bool {
		return slices.Contains(descriptiveColumns, csvtable.NormalizeName(name))
	})
	if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("the columns %.40q are unknown. If one marks feeders that must not be shed, name it protected, "+
		"or give those feeders the priority %s. Delete any other, or name it with --ignore-column", unknown, exemptKeyword)
}

func parseProtection(row csvtable.Row) (isProtected bool, err error) {
	switch strings.ToLower(row.Fields[feederColumnProtected]) {
	case "yes", "y", "true", "1", "x", "protected", exemptKeyword:
		return true, nil
	case "no", "n", "false", "0", "-", "":
		return false, nil
	}
	return false, row.WrapError(feederColumnProtected, errors.New("expected yes, no or an empty field"))
}
