package fieldbus

import (
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

var (
	errNoOperator = fmt.Errorf("%w: only an operator may order, release or inhibit", ErrDenied)
	errNoGateway  = fmt.Errorf("%w: only a gateway may report a feeder's load or position", ErrDenied)
)

// checkOperator returns an error that wraps ErrDenied unless master may order, release and inhibit.
func (s *Station) checkOperator(master *inbound.Conn) error {
	if s.Operators.ContainsClient(master.ClientName) {
		return nil
	}
	return fmt.Errorf("%w; to permit it, add %s to --%v-operators", errNoOperator, master.ClientName, s.protocol)
}

// checkGateway returns an error that wraps ErrDenied unless master may report loads and positions.
// A false report can keep a feeder from being shed, so a master that is merely allowed to connect may not.
func (s *Station) checkGateway(master *inbound.Conn) error {
	isGateway := s.Gateways.ContainsClient(master.ClientName)
	if s.Gateways == nil {
		configuration := s.controller.GetConfiguration()
		isGateway = s.Operators.ContainsClient(master.ClientName) ||
			s.controller.GetSourceMap().IsDesignatedWriter(&configuration.Cluster, configuration.ID, s.getClient(master))
	}
	if isGateway {
		return nil
	}
	return fmt.Errorf("%w; to permit it, add %s to --%v-gateways", errNoGateway, master.ClientName, s.protocol)
}

// checkCommand returns an error if the settings or the configuration in force forbid master the command.
func (s *Station) checkCommand(master *inbound.Conn, command model.Command) error {
	if err := s.checkOperator(master); err != nil {
		return err
	}
	configuration := s.controller.GetConfiguration()
	if limit := configuration.Cluster.MaxSetpointKilowatts; command.Kilowatts > limit {
		return fmt.Errorf("%w: order=%d kW, expected at most max_setpoint_kw=%d", ErrOutOfRange, command.Kilowatts, limit)
	}
	return configuration.Content.CheckCommandSite(configuration.ID)
}

// LogRefusal logs a refused write as a security event, because no protocol can send the cause to the master.
func (s *Station) LogRefusal(master *inbound.Conn, cause error) {
	warning := s.refusalWarning
	switch {
	case errors.Is(cause, errNoOperator):
		warning = s.operatorWarning
	case errors.Is(cause, errNoGateway):
		warning = s.gatewayWarning
	}
	warning.Log("master", master.ClientName, "error", cause)
}

// recordCommandRefusal is LogRefusal for a command that has not reached the controller.
// Only an operator's command is audited, so that no other master can displace audit entries.
func (s *Station) recordCommandRefusal(master *inbound.Conn, command model.Command, cause error) {
	if err := s.checkOperator(master); err != nil {
		s.LogRefusal(master, err)
		return
	}
	command.Source = s.getClient(master)
	s.controller.GetAuditLog().RecordSubmission(timeutil.GetUnixTime(), auditlog.Command{Command: command}, cause)
}
