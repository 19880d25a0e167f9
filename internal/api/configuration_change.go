package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const configurationPath = "/v1/configuration"

// prepareBody returns the limit of the request's body. Only an administrator's configuration may take more memory and time than a command.
func (s *service) prepareBody(writer http.ResponseWriter, request *http.Request) (maxBytes int64) {
	if request.Method != http.MethodPut || request.URL.Path != configurationPath {
		s.extendReplyDeadline(writer, request)
		return maxBodyBytes
	}
	if token, found := s.findToken(request); !found || token.Role < tokens.RoleAdmin {
		// The reply then names the token as the cause, and not the size.
		return 0
	}
	deadline, controller := time.Now().Add(configurationReadTimeout), http.NewResponseController(writer)
	// Without support for deadlines, there are none to extend.
	_ = controller.SetReadDeadline(deadline)
	_ = controller.SetWriteDeadline(deadline.Add(replacementTimeout + client.ConfigurationTimeout + writeTimeout))
	return maxConfigurationBodyBytes
}

// extendReplyDeadline keeps the wait for the outcome of a write or command from counting against writeTimeout.
func (s *service) extendReplyDeadline(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		return
	}
	if _, found := s.findToken(request); found {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(replytimeout.GetMaximum() + writeTimeout))
	}
}

func parseConfigurationRequest(request *http.Request) (body client.ConfigurationRequest, edited *config.Config, err error) {
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&body); err == nil && decoder.More() {
		err = errors.New("more text follows")
	}
	switch {
	case request.URL.RawQuery != "":
		return body, nil, fmt.Errorf("query=%.80q, expected none", request.URL.RawQuery)
	case err != nil:
		return body, nil, fmt.Errorf(
			"expected one JSON object with cluster_file, and optionally source, dry_run and drop_inhibits: %w", err)
	case len(body.Source) > client.MaxSourceBytes || strings.ContainsFunc(body.Source, unicode.IsControl):
		return body, nil, fmt.Errorf("source=%.80q, expected at most %d bytes without control characters", body.Source, client.MaxSourceBytes)
	}
	if edited, err = config.ParseEdited([]byte(body.ClusterFile)); err != nil {
		return body, nil, fmt.Errorf("cluster_file: %w", err)
	}
	return body, edited, nil
}

// checkChange returns the change that edited asks for, and the result of a dry run.
func (s *service) checkChange(
	ctx context.Context, edited *config.Config, dropsInhibits bool,
) (change *model.ConfigurationChange, result client.ConfigurationResult, err error) {
	current := s.backend.GetConfiguration()
	if !current.Record.IsCommitted {
		return nil, result, errUnconfirmed
	}
	// An automatic change alters nothing that a cluster file can undo.
	if base := max(edited.Epoch, 1); base > current.Record.Epoch || base < current.Record.GetEditedEpoch() {
		return nil, result, fmt.Errorf("%w: cluster_file has epoch=%d, expected %d, which is in force", model.ErrCommandSuperseded, base, current.Record.Epoch)
	}
	status, err := s.backend.GetStatus(ctx)
	if err != nil {
		return nil, result, err
	}
	next, err := config.BuildSuccessor(current.Content, edited, status.Unlisted...)
	if err == nil {
		err = errors.Join(current.KeyOverrides.ReplaceKeys(next), checkAddressChanges(current.Content, next, status.Unlisted))
	}
	if err != nil {
		return nil, result, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	change = &model.ConfigurationChange{BaseEpoch: current.Record.Epoch, ConfigurationContent: config.Encode(next)}
	change.DropsInhibits = dropsInhibits
	result.Number, result.Changes = int64(change.BaseEpoch), config.Diff(current.Content, next)
	result.Warnings = listConsequences(current.Content, next, &status)
	if err := current.Content.CheckChangeSite(current.ID, next); err != nil {
		return nil, result, err
	}
	return change, result, s.backend.CheckConfiguration(ctx, change)
}

func (s *service) applyConfiguration(request *http.Request) (client.ConfigurationResult, error) {
	body, edited, err := parseConfigurationRequest(request)
	if err != nil {
		return client.ConfigurationResult{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), replacementTimeout)
	defer cancel()
	for {
		baseEpoch := s.backend.GetConfiguration().Record.Epoch
		result, err := s.attemptChange(request, body, edited)
		if !errors.Is(err, model.ErrCommandSuperseded) {
			return result, convertRequestError(err)
		}
		admission.LeaveLane(request)
		admission.PinConnection(request)
		if !s.waitForReplacement(ctx, baseEpoch) {
			return result, convertRequestError(err)
		}
	}
}

func (s *service) attemptChange(
	request *http.Request, body client.ConfigurationRequest, edited *config.Config,
) (client.ConfigurationResult, error) {
	// A change that is submitted proceeds without its client.
	ctx, source := context.WithoutCancel(request.Context()), getSource(request)
	change, result, err := s.checkChange(ctx, edited, body.DropsInhibits)
	if err == nil {
		err = s.checkStrandedFeeders(request, &change.Cluster)
	}
	isSubmitted := err == nil && !body.IsDryRun && len(result.Changes) > 0
	if isSubmitted {
		err = s.checkWriter(request)
	}
	// `gridpact config apply` stops at its dry run, so that is the only request of a site that may not make the change.
	if current := s.backend.GetConfiguration(); err != nil && (!body.IsDryRun || !current.Cluster.IsCommandSite(current.ID)) {
		refused := auditlog.Command{Command: model.Command{Source: source}, Epoch: current.Record.Epoch + 1}
		s.backend.GetAuditLog().RecordSubmission(timeutil.GetUnixTime(), refused, err)
	}
	if err != nil || !isSubmitted {
		return result, err
	}
	admission.LeaveLane(request)
	admission.PinConnection(request)
	change.Author = record.FormatAuthor(source.Name, body.Source)
	if err := s.backend.ApplyConfiguration(ctx, change, source); err != nil {
		return result, err
	}
	current := s.backend.GetConfiguration()
	result.Epoch, result.IsApplied = record.NewEpoch(current, current.FindEpoch(change.BaseEpoch+1)), true
	return result, nil
}
