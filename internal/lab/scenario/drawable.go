package scenario

import "go.yaml.in/yaml/v3"

const randomKeyword = "random"

// Drawable is a number, or the keyword "random" for one that is drawn anew at each use.
type Drawable[T int | float64] struct {
	Value  T
	Random bool
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Drawable[T]) UnmarshalYAML(node *yaml.Node) error {
	if d.Random = node.Value == randomKeyword; d.Random {
		return nil
	}
	return node.Decode(&d.Value)
}

// MarshalYAML implements yaml.Marshaler.
func (d Drawable[T]) MarshalYAML() (any, error) {
	if d.Random {
		return randomKeyword, nil
	}
	return d.Value, nil
}
