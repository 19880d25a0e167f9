package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// parseFleetQuery ignores the parameters otherKeys.
func parseFleetQuery(request *http.Request, otherKeys ...string) (client.FleetQuery, error) {
	query, err := decodeFleetQuery(request.URL.RawQuery, otherKeys)
	if err != nil {
		return query, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	return query, nil
}

func decodeFleetQuery(rawQuery string, otherKeys []string) (query client.FleetQuery, err error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return query, err
	}
	for key, list := range values {
		if !slices.Contains(append(otherKeys, "zones", "sites", "zone", "name"), key) || len(list) > 1 {
			return query, fmt.Errorf("parameter=%.40q, expected each of zones, sites, zone and name at most once", key)
		}
	}
	query = client.FleetQuery{
		ListsZones: values.Get("zones") == "true", Sites: values.Get("sites"), Zone: values.Get("zone"), Name: values.Get("name"),
	}
	selectors := append([]client.SiteState{client.AllSites, client.AbsentSites}, siteStates...)
	switch zones := values.Get("zones"); {
	case values.Has("zones") && zones != "true" && zones != "false":
		err = fmt.Errorf("zones=%.40q, expected true or false", zones)
	case query.Sites != "" && !slices.Contains(selectors, client.SiteState(query.Sites)):
		err = fmt.Errorf("sites=%.40q, expected one of %v", query.Sites, selectors)
	}
	return query, err
}

func (s *service) checkZone(zone string) error {
	isZone := func(name string) bool { return strings.EqualFold(name, zone) }
	if zone != "" && !slices.ContainsFunc(s.backend.GetConfiguration().ZoneNames, isZone) {
		return jsonreply.NewError(http.StatusBadRequest, "zone=%.80q, expected the name of a zone", zone)
	}
	return nil
}

func (s *service) getFleet(request *http.Request) (client.Fleet, error) {
	query, err := parseFleetQuery(request)
	if err = cmp.Or(err, s.checkZone(query.Zone)); err != nil {
		return client.Fleet{}, err
	}
	fleet, _, err := s.readFleet(request.Context(), query)
	return fleet, err
}

// readFleet also returns the status from which the reply was built.
func (s *service) readFleet(ctx context.Context, query client.FleetQuery) (client.Fleet, model.Status, error) {
	status, err := s.backend.GetStatus(ctx)
	if err != nil {
		return client.Fleet{}, status, err
	}
	return buildFleet(s.backend.GetConfiguration(), &status, query), status, nil
}

// getFleetSnapshot accepts any zone, so that the page still updates after a change has removed its selected one.
func (s *service) getFleetSnapshot(request *http.Request) (fleetview.Snapshot, error) {
	query, err := parseFleetQuery(request)
	if err != nil {
		return fleetview.Snapshot{}, err
	}
	fleet, status, err := s.readFleet(request.Context(), query)
	if err != nil {
		return fleetview.Snapshot{}, err
	}
	configuration := s.backend.GetConfiguration()
	snapshot := fleetview.NewSnapshot(&fleetview.Content{
		Status: s.convertStatus(status), Fleet: fleet, Groups: buildGroupList(configuration, &status),
		AbsentSites: newFleetBuilder(configuration, &status).listAbsentSites(),
	}, &configuration.Cluster)
	if token := getToken(request); token.Role < tokens.RoleAdmin {
		snapshot.CommandProblem = fmt.Sprintf("token %q has the role %v, and commands need the role admin", token.Name, token.Role)
	} else if err := configuration.Content.CheckCommandSite(configuration.ID); err != nil {
		snapshot.CommandProblem = err.Error()
	}
	return snapshot, nil
}
