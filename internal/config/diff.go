package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Change is one difference between two configurations, in the terms of the cluster file.
type Change struct {
	// Key is a path such as "policy.shadow" or "controllers[4].zone".
	Key string `json:"key"`
	// Old is empty for an addition, and New for a removal.
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
}

func (c Change) String() string {
	switch {
	case c.Old == "":
		return fmt.Sprintf("%s: added %s", c.Key, c.New)
	case c.New == "":
		return fmt.Sprintf("%s: removed %s", c.Key, c.Old)
	}
	return fmt.Sprintf("%s: %s -> %s", c.Key, c.Old, c.New)
}

// Diff lists the changes from one valid configuration to another, in the order of the
// file. It is empty if and only if Encode gives equal bytes, so it ignores KeyFile and API.
func Diff(before, after *Config) []Change {
	old, updated := newDocument(before), newDocument(after)
	updated.KeyFile, updated.API = old.KeyFile, old.API
	return appendChanges(nil, "", reflect.ValueOf(old), reflect.ValueOf(updated))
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
			if text := formatValue(fieldValue); text != "" {
				entries = append(entries, getKey(field)+": "+text)
			}
		}
		return "{" + strings.Join(entries, ", ") + "}"
	default:
		return fmt.Sprint(value)
	}
}

func getElement(list reflect.Value, index int) reflect.Value {
	if index >= list.Len() {
		return reflect.Value{}
	}
	return list.Index(index)
}

// appendChanges compares two parts of a document. Either can be the zero Value, for an absent entry.
func appendChanges(changes []Change, key string, old, updated reflect.Value) []Change {
	switch kind := old.Kind(); {
	case kind != updated.Kind() || kind != reflect.Struct && kind != reflect.Map && kind != reflect.Slice:
		if change := (Change{key, formatValue(old), formatValue(updated)}); change.Old != change.New {
			changes = append(changes, change)
		}
	case kind == reflect.Struct:
		for field, value := range old.Fields() {
			changes = appendChanges(changes, strings.TrimPrefix(key+"."+getKey(field), "."), value, updated.FieldByIndex(field.Index))
		}
	case kind == reflect.Map:
		names := map[string]reflect.Value{}
		for _, name := range append(old.MapKeys(), updated.MapKeys()...) {
			names[name.String()] = name
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			changes = appendChanges(changes, key+"."+name, old.MapIndex(names[name]), updated.MapIndex(names[name]))
		}
	case old.Type() == reflect.TypeFor[[]model.NodeID]():
		changes = appendCommitteeChanges(changes, key, old.Interface().([]model.NodeID), updated.Interface().([]model.NodeID))
	default:
		for index := range max(old.Len(), updated.Len()) {
			changes = appendChanges(changes, fmt.Sprintf("%s[%d]", key, index), getElement(old, index), getElement(updated, index))
		}
	}
	return changes
}

// appendCommitteeChanges names the acceptors that leave and join. Only if there are none does it show a change of their order.
func appendCommitteeChanges(changes []Change, key string, old, updated []model.NodeID) []Change {
	listMissing := func(ids, others []model.NodeID) []model.NodeID {
		return slices.DeleteFunc(slices.Sorted(slices.Values(ids)), func(id model.NodeID) bool { return slices.Contains(others, id) })
	}
	removed, added := listMissing(old, updated), listMissing(updated, old)
	if len(removed) > 0 {
		changes = append(changes, Change{Key: key, Old: formatIDs(removed)})
	}
	if len(added) > 0 {
		changes = append(changes, Change{Key: key, New: formatIDs(added)})
	}
	if len(removed)+len(added) == 0 && !slices.Equal(old, updated) {
		changes = append(changes, Change{key, formatIDs(old), formatIDs(updated)})
	}
	return changes
}

// formatIDs returns a YAML list.
func formatIDs(ids []model.NodeID) string { return strings.ReplaceAll(fmt.Sprint(ids), " ", ", ") }
