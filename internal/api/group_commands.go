package api

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// groupCommandPattern has the comma-separated names, which can contain "/", and then the verb.
const groupCommandPattern = "/v1/groups/{namesAndVerb...}"

// absentKey is the value of a key that a body lacks.
const absentKey = -1

func (s *service) newGroupCommandHandler() http.HandlerFunc {
	newRoute := func(role tokens.Role, kind model.CommandKind) handlersByMethod {
		execute := func(request *http.Request) (client.CommandResult, error) {
			command, err := s.readGroupCommand(request, kind)
			if err != nil {
				return client.CommandResult{}, err
			}
			return s.executeCommand(request, command)
		}
		return handlersByMethod{http.MethodPost: s.requireRole(role, jsonreply.NewHandler(execute))}
	}
	routesByVerb := map[string]handlersByMethod{
		"order":   newRoute(tokens.RoleAdmin, model.CommandGroupOrder),
		"raise":   newRoute(tokens.RolePropose, model.CommandGroupRaise),
		"release": newRoute(tokens.RoleAdmin, model.CommandGroupRelease),
		"test":    {http.MethodPost: s.requireRole(tokens.RoleAdmin, jsonreply.NewHandler(s.runGroupTestOrder))},
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		names, verb := path.Split(request.PathValue("namesAndVerb"))
		if names == "" || routesByVerb[verb] == nil {
			jsonreply.WriteError(writer, jsonreply.NewError(http.StatusNotFound,
				"path=%.200q does not exist, expected /v1/groups, or /v1/groups/NAME/ and order, raise, release or "+
					"test",
				request.URL.Path))
			return
		}
		request.SetPathValue("names", strings.TrimSuffix(names, "/"))
		routesByVerb[verb].ServeHTTP(writer, request)
	}
}

// readGroupCommand takes a kind for groups, or CommandTest. Its errors have status 400.
func (s *service) readGroupCommand(request *http.Request, kind model.CommandKind) (model.Command, error) {
	command := model.Command{Kind: kind}
	var start, end, isAll, isForced, keepsSchedule int64
	amounts := [...]int64{model.UnitKilowatts: absentKey, model.UnitBasisPoints: absentKey}
	fields := []integerField{
		{key: "kw", value: &amounts[model.UnitKilowatts], high: model.MaxKilowatts},
		{key: "percent", value: &amounts[model.UnitBasisPoints], parse: parseBasisPoints},
	}
	if kind == model.CommandGroupRelease {
		// The amount is the level that remains, so "all" would restore nothing.
		fields = append(fields, integerField{key: "keep_schedule", value: &keepsSchedule, parse: parseBoolean})
	} else {
		fields = append(fields, integerField{key: "all", value: &isAll, parse: parseBoolean})
	}
	if kind == model.CommandGroupOrder {
		fields = append(fields,
			integerField{key: "from", value: &start, parse: parseTimeAsSlot},
			integerField{key: "until", value: &end, parse: parseTimeAsSlot},
			integerField{key: "slot_count", value: &command.SlotCount, low: 1, high: int64(model.MaxScheduleSlots)},
			integerField{key: "force", value: &isForced, parse: parseBoolean})
	}
	body, _ := io.ReadAll(request.Body) // It is in memory.
	if len(body) > 0 {
		if err := parseBody(body, fields); err != nil {
			return command, jsonreply.NewError(http.StatusBadRequest, "%v", err)
		}
	}
	command.Group = model.GroupRequest{
		StartSlot: model.Slot(start), EndSlot: model.Slot(end), IsForced: isForced == 1,
		KeepsSchedule: keepsSchedule == 1,
	}
	amountCount := 0
	for unit, value := range amounts {
		if value != absentKey {
			command.Group.Amount = model.Amount{Unit: model.AmountUnit(unit), Value: uint32(value)}
			amountCount++
		}
	}
	if isAll == 1 {
		command.Group.Amount = model.Amount{Unit: model.UnitAll}
		amountCount++
	}
	if amountCount > 1 || amountCount == 0 && kind != model.CommandGroupRelease {
		return command, jsonreply.NewError(http.StatusBadRequest,
			"the body has %d amounts, expected one of kw, percent and all", amountCount)
	}
	names := strings.Split(request.PathValue("names"), ",")
	for index := range names {
		names[index] = strings.TrimSpace(names[index])
	}
	var err error
	command.Group.Groups, err = s.backend.GetConfiguration().Cluster.ResolveGroups(names...)
	return command, convertRequestError(err)
}

func parseBoolean(key string, value json.RawMessage) (int64, error) {
	index := slices.Index([]string{"false", "true"}, string(value))
	if index < 0 {
		return 0, fmt.Errorf("%s=%.40s, expected true or false", key, value)
	}
	return int64(index), nil
}

func parseBasisPoints(key string, value json.RawMessage) (int64, error) {
	percent, err := strconv.ParseFloat(string(value), 64)
	basisPoints := math.Round(percent * model.BasisPointsPerPercent)
	if err != nil || percent < 0 || percent > 100 || basisPoints/model.BasisPointsPerPercent != percent {
		return 0, fmt.Errorf("%s=%.40s, expected a number from 0 to 100 with at most 2 decimals", key, value)
	}
	return int64(basisPoints), nil
}

// parseTimeAsSlot requires an offset, so that the controller's time zone has no effect.
func parseTimeAsSlot(key string, value json.RawMessage) (int64, error) {
	var instant *time.Time
	if json.Unmarshal(value, &instant) != nil || instant == nil {
		return 0, fmt.Errorf("%s=%.40s, expected an RFC 3339 time with an offset, such as "+
			"2027-01-06T16:00:00+01:00", key, value)
	}
	// Slot 0 would stand for no time.
	return max(instant.UnixMilli()/model.SlotDuration.Milliseconds(), 1), nil
}

// listAffectedGroups returns CommandResult.Groups.
func (s *service) listAffectedGroups(command *model.Command, status *model.Status) []client.Group {
	return slices.DeleteFunc(buildGroupList(s.backend.GetConfiguration(), status).Groups,
		func(group client.Group) bool {
			if command.Kind.IsForGroups() {
				return !command.Group.Groups.Contains(model.GroupID(group.ID))
			}
			return !group.IsOrdered()
		})
}
