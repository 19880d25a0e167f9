package api

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var (
	feederCommandNames = []client.FeederCommand{
		model.FeederCommandNone:  client.FeederCommandNone,
		model.FeederCommandOpen:  client.FeederCommandOpen,
		model.FeederCommandClose: client.FeederCommandClose,
	}
	breakerNames = []string{model.BreakerOpen: string(client.BreakerOpen), model.BreakerClosed: string(client.BreakerClosed)}
)

// feederRequest is a request at a site that has feeders.
type feederRequest struct {
	*http.Request
	site backend.FeederBackend
	list backend.FeederList
	// feeder is nil if the path names none.
	feeder *backend.Feeder
}

func (s *service) addFeederRoutes(mux *http.ServeMux) {
	mux.Handle("/v1/feeders", newGetRoute(s.newFeederHandler(listFeeders)))
	mux.Handle("/v1/feeders/{name}", handlersByMethod{
		http.MethodPut: s.requireRole(tokens.RolePropose, s.newFeederHandler(recordFeederReading)),
	})
	// These wait for other sites, so they must not occupy the lane of the other reads.
	mux.Handle("/v1/fleet/feeders", newGetRoute(jsonreply.NewHandler(s.fetchFleetFeeders)))
	mux.Handle("/fleet/feeders", newGetRoute(jsonreply.NewHandler(s.fetchFeederTables)))
	inhibit := s.requireRole(tokens.RoleAdmin, s.newFeederHandler(setInhibit))
	for _, pattern := range []string{"/v1/inhibit", "/v1/feeders/{name}/inhibit"} {
		mux.Handle(pattern, handlersByMethod{http.MethodPut: inhibit, http.MethodDelete: inhibit})
	}
}

func (s *service) newFeederHandler(handle func(feederRequest) (any, error)) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (any, error) {
		site, name := s.backend.GetFeederBackend(), request.PathValue("name")
		if site == nil {
			return nil, jsonreply.NewError(http.StatusNotFound, "this site has no feeders: its equipment follows /v1/output")
		}
		list, err := site.ListFeeders(request.Context())
		if err := cmp.Or(checkNoQuery(request), err); err != nil {
			return nil, err
		}
		if name == "" {
			return handle(feederRequest{request, site, list, nil})
		}
		for _, feeder := range list.Feeders {
			if feeder.Name == name {
				return handle(feederRequest{request, site, list, &feeder})
			}
		}
		return nil, jsonreply.NewError(http.StatusNotFound, "feeder=%.80q, expected a name that /v1/feeders lists", name)
	})
}

func listFeeders(request feederRequest) (any, error) { return convertFeederList(request.list), nil }

func convertFeederList(list backend.FeederList) client.FeederList {
	reply := client.FeederList{IsInhibited: list.IsSiteInhibited}
	for _, feeder := range list.Feeders {
		converted := client.Feeder{
			Name: feeder.Name, Point: int(feeder.Point), NominalKilowatts: int64(feeder.NominalKilowatts),
			Command: feederCommandNames[feeder.Command], IsInhibited: feeder.IsInhibited,
		}
		if feeder.Priority != model.PriorityExempt {
			converted.Priority = new(int(feeder.Priority))
		}
		if feeder.Reading.HasKilowatts {
			converted.MeasuredKilowatts = new(int64(feeder.Reading.Kilowatts))
		}
		converted.Breaker = client.BreakerPosition(breakerNames[feeder.Reading.Breaker])
		reply.Feeders = append(reply.Feeders, converted)
	}
	return reply
}

func recordFeederReading(request feederRequest) (any, error) {
	const absent = math.MinInt64
	var kilowatts, breaker int64 = absent, int64(model.BreakerUnknown)
	err := readBody(request.Request,
		integerField{key: "measured_kw", value: &kilowatts, isMeasurement: true,
			low: -model.MaxMeasuredKilowatts, high: model.MaxMeasuredKilowatts},
		integerField{key: "breaker", value: &breaker, keywords: breakerNames})
	if err != nil {
		return nil, err
	}
	reading := model.FeederReading{Breaker: model.BreakerPosition(breaker)}
	if kilowatts != absent {
		reading.Kilowatts, reading.HasKilowatts = int32(kilowatts), true
	}
	if reading == (model.FeederReading{}) {
		return nil, jsonreply.NewError(http.StatusBadRequest, "the body has no key, expected measured_kw, breaker or both")
	}
	// A request whose client has given up can be older than the last reading.
	if err = admission.NewWrite(request.Request).CheckClient(); err == nil {
		err = request.site.RecordReading(request.Context(), request.feeder.Point, reading)
	}
	return struct{}{}, convertRequestError(err)
}

func setInhibit(request feederRequest) (any, error) {
	if err := admitSiteCommand(request.Request); err != nil {
		return nil, err
	}
	inhibit := backend.Inhibit{IsForSite: request.feeder == nil, IsOn: request.Method == http.MethodPut}
	if request.feeder != nil {
		inhibit.Point = request.feeder.Point
	}
	err := request.site.SetInhibit(context.WithoutCancel(request.Context()), inhibit, getSource(request.Request))
	return struct{}{}, convertRequestError(err)
}
