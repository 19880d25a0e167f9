package scenario

const randomKeyword = "random"

// Drawable is a number, or the keyword "random" for one that is drawn anew at each use.
type Drawable[T int | float64] struct {
	Value  T
	Random bool
}

// UnmarshalKeyword implements strictyaml.Unmarshaler.
func (d *Drawable[T]) UnmarshalKeyword(text string) any {
	if d.Random = text == randomKeyword; d.Random {
		return nil
	}
	return &d.Value
}

// MarshalYAML implements yaml.Marshaler.
func (d Drawable[T]) MarshalYAML() (any, error) {
	if d.Random {
		return randomKeyword, nil
	}
	return d.Value, nil
}
