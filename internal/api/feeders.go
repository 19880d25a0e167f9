package api

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

var (
	feederCommandNames = []client.FeederCommand{
		model.FeederCommandNone:  client.FeederCommandNone,
		model.FeederCommandOpen:  client.FeederCommandOpen,
		model.FeederCommandClose: client.FeederCommandClose,
	}
	breakerNames = []string{model.BreakerOpen: string(client.BreakerOpen), model.BreakerClosed: string(client.BreakerClosed)}
)

const lostInhibitsPath = "/v1/inhibit/lost"

// feederRequest is a request at a site that has feeders.
type feederRequest struct {
	*http.Request
	site backend.FeederBackend
	list backend.FeederList
	// feeder is nil if the path names none.
	feeder *backend.Feeder
}

// getClient identifies the client by its token and its host, because a site need not have tokens.
func (r feederRequest) getClient() model.Source {
	source := getSource(r.Request)
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // An address without a port leaves only the token's name.
	source.Name += "@" + host
	return source
}

func (s *service) addFeederRoutes(mux *http.ServeMux, readLane *admission.Lane) {
	mux.Handle("/v1/feeders", newGetRoute(s.newFeederHandler(listFeeders)))
	mux.Handle("/v1/feeders/{name}", handlersByMethod{
		http.MethodPut: s.requireRole(tokens.RolePropose, s.newFeederHandler(s.recordFeederReading)),
	})
	fetchFeeders := func(request *http.Request) (client.FleetFeeders, error) {
		return s.fetchFleetFeeders(request, readLane)
	}
	mux.Handle("/v1/fleet/feeders", s.newLaneRoute(readLane, jsonreply.NewHandler(fetchFeeders)))
	mux.Handle("/fleet/feeders", s.newLaneRoute(readLane, jsonreply.NewHandler(func(request *http.Request) ([]webpage.Table, error) {
		reply, err := fetchFeeders(request)
		return fleetview.NewPageFeederTables(reply), err
	})))
	inhibit := s.requireRole(tokens.RoleAdmin, s.newFeederHandler(s.setInhibit))
	for _, pattern := range []string{"/v1/inhibit", "/v1/feeders/{name}/inhibit"} {
		mux.Handle(pattern, handlersByMethod{http.MethodPut: inhibit, http.MethodDelete: inhibit})
	}
	mux.Handle(lostInhibitsPath, handlersByMethod{http.MethodDelete: inhibit})
}

func (s *service) newFeederHandler(handle func(feederRequest) (any, error)) http.HandlerFunc {
	return jsonreply.NewHandler(func(request *http.Request) (any, error) {
		site, name := s.backend.GetFeederBackend(), request.PathValue("name")
		if site == nil {
			return nil, jsonreply.NewError(http.StatusNotFound, "this site has no feeders: its equipment follows /v1/output")
		}
		list, err := site.ListFeeders(request.Context())
		_, queryError := parseRedirectTime(request)
		if err := cmp.Or(queryError, err); err != nil {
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

func listFeeders(request feederRequest) (any, error) {
	if request.Header.Get(client.DisplayHeader) == "" {
		request.site.RecordCommandReads(request.getClient(), request.list.ListCommands(0, model.MaxFeedersPerSite))
	}
	return convertFeederList(request.list), nil
}

func convertFeederList(list backend.FeederList) client.FeederList {
	reply := client.FeederList{IsInhibited: list.IsSiteInhibited, Problem: list.Problem}
	for _, feeder := range list.Feeders {
		converted := client.Feeder{
			Name: feeder.Name, Point: int(feeder.Point), NominalKilowatts: int64(feeder.NominalKilowatts),
			State: client.FeederState(feeder.State.String()), Command: feederCommandNames[feeder.Command], IsInhibited: feeder.IsInhibited,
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

func (s *service) recordFeederReading(request feederRequest) (any, error) {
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
	if reading.IsLoadWithdrawn = kilowatts == nullMeasurement; kilowatts != absent && !reading.IsLoadWithdrawn {
		reading.Kilowatts, reading.HasKilowatts = int32(kilowatts), true
	}
	if reading == (model.FeederReading{}) {
		return nil, jsonreply.NewError(http.StatusBadRequest, "the body has no key, expected measured_kw, breaker or both")
	}
	// A request whose client has given up can be older than the last reading.
	if err = s.checkWriter(request.Request); err == nil {
		err = request.site.RecordReading(request.Context(), request.getClient(), request.feeder.Point, reading)
	}
	return struct{}{}, convertRequestError(err)
}

func (s *service) setInhibit(request feederRequest) (any, error) {
	if err := readBody(request.Request); err != nil {
		return nil, err
	}
	inhibit := backend.Inhibit{IsForSite: request.feeder == nil, IsOn: request.Method == http.MethodPut}
	if inhibit.ConfirmsLoss = request.URL.Path == lostInhibitsPath; request.feeder != nil {
		inhibit.Point = request.feeder.Point
	}
	// The guard orders an inhibit like a rise, and its end like a fall. A late inhibit moves no breaker, whereas a refused one can let it move.
	source, level := getSource(request.Request), model.ProposalRequest{}
	if inhibit.IsOn {
		level.Kilowatts = 1
	}
	return struct{}{}, s.runOrderedWrite(request.Request, source.Name+" "+request.URL.Path, level, inhibit.IsOn, func(write inbound.Write) (backend.Confirmation, error) {
		inhibit.Connection, inhibit.SentAfter = write.Connection, write.EstimateEarliestSendTime()
		return request.site.StartInhibit(context.WithoutCancel(request.Context()), inhibit, source)
	})
}
