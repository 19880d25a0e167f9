package model

// MaintenanceState says whether an operator has taken a controller out of service.
type MaintenanceState uint8

const (
	// MaintenanceOff is normal operation.
	MaintenanceOff MaintenanceState = iota
	// MaintenanceEntering means that the controller is fenced, and that slots can still wait for it.
	MaintenanceEntering
	// MaintenanceOn means that no slot waits for the controller, so it can be switched off.
	MaintenanceOn
)

// GetName returns the state as the API states it.
func (s MaintenanceState) GetName() string { return [...]string{"off", "entering", "on"}[s] }
