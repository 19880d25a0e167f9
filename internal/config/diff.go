package config

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Change is one difference between two configurations.
type Change = client.ConfigurationChange

// CommitteeKey is the Key of a Change that adds or removes one acceptor.
const CommitteeKey = "committee"

// Diff lists the changes from one valid configuration to another: parameters, controllers, hubs, feeders, declared
// acceptors and then substitutes. It ignores what is no part of an epoch, and the order of the committee.
func Diff(before, after *Config) []Change {
	old, updated := newDocument(before.copyWithoutFeeders()), newDocument(after.copyWithoutFeeders())
	oldEntries, updatedEntries := old.indexMembers(), updated.indexMembers()
	leaving, joining := subtractIDs(old.Committee, updated.Committee), subtractIDs(updated.Committee, old.Committee)
	for _, parameters := range []*document{&old, &updated} {
		parameters.Epoch, parameters.InitialControllerCount, parameters.KeyFile, parameters.API = 0, 0, "", apiDocument{}
		parameters.Controllers, parameters.Committee, parameters.Substitutes, parameters.Cells = nil, nil, nil, nil
	}
	changes := appendChanges([]Change{}, "", reflect.ValueOf(old), reflect.ValueOf(updated))
	for id := range max(len(before.Controllers), len(after.Controllers)) {
		oldEntry, updatedEntry := oldEntries[id], updatedEntries[id]
		if reflect.DeepEqual(oldEntry, updatedEntry) {
			continue
		}
		for _, change := range appendChanges(nil, fmt.Sprintf("controllers[%d]", id), reflect.ValueOf(oldEntry).Elem(), reflect.ValueOf(updatedEntry).Elem()) {
			change.Site = cmp.Or(updatedEntry, oldEntry).Name
			changes = append(changes, change)
		}
	}
	changes = append(append(changes, diffHubs(before, after)...), diffFeeders(before, after)...)
	for _, id := range leaving {
		changes = append(changes, Change{Key: CommitteeKey, Site: before.Controllers[id].Name, Old: fmt.Sprint(id)})
	}
	for _, id := range joining {
		changes = append(changes, Change{Key: CommitteeKey, Site: after.Controllers[id].Name, New: fmt.Sprint(id)})
	}
	return append(changes, diffSubstitutes(before, after)...)
}

// indexMembers returns the entries that are not removed, by ID.
func (d *document) indexMembers() map[int]*controllerDocument {
	entries := make(map[int]*controllerDocument, len(d.Controllers))
	for index, entry := range d.Controllers {
		if !entry.IsRemoved {
			entries[entry.ID] = &d.Controllers[index]
		}
	}
	return entries
}

func getKey(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
	return key
}

// formatValue returns a part of a document on one line, or "" if it is absent.
func formatValue(value reflect.Value) string {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Invalid:
		return ""
	case reflect.Float64:
		return strconv.FormatFloat(value.Float()+0, 'f', -1, 64)
	case reflect.Struct:
		var entries []string
		for field, fieldValue := range value.Fields() {
			isOmitted := fieldValue.Kind() == reflect.Bool || fieldValue.Kind() == reflect.Slice && fieldValue.Len() == 0
			if text := formatValue(fieldValue); text != "" && !isOmitted {
				entries = append(entries, getKey(field)+": "+text)
			}
		}
		return "{" + strings.Join(entries, ", ") + "}"
	default:
		return fmt.Sprint(value)
	}
}

// appendChanges compares two parts of a document. Either can be the zero Value, for an absent entry.
func appendChanges(changes []Change, key string, old, updated reflect.Value) []Change {
	switch kind := old.Kind(); {
	case kind != updated.Kind() || kind != reflect.Struct && kind != reflect.Map:
		if change := (Change{Key: key, Old: formatValue(old), New: formatValue(updated)}); change.Old != change.New {
			changes = append(changes, change)
		}
	case kind == reflect.Struct:
		for field, value := range old.Fields() {
			changes = appendChanges(changes, strings.TrimPrefix(key+"."+getKey(field), "."), value, updated.FieldByIndex(field.Index))
		}
	default:
		names := map[string]reflect.Value{}
		for _, name := range append(old.MapKeys(), updated.MapKeys()...) {
			names[name.String()] = name
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			changes = appendChanges(changes, key+"."+name, old.MapIndex(names[name]), updated.MapIndex(names[name]))
		}
	}
	return changes
}

// subtractIDs returns those of ids that are not among others, in ascending order.
func subtractIDs(ids, others []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Sorted(slices.Values(ids)), func(id model.NodeID) bool { return slices.Contains(others, id) })
}

// formatIDs returns a YAML list.
func formatIDs(ids []model.NodeID) string { return strings.ReplaceAll(fmt.Sprint(ids), " ", ", ") }
