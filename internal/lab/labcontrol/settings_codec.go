package labcontrol

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The settings are one line of JSON. Config.Controllers follows as CSV, which decodes several times faster:
//
//	name,zone,address,public key
const controllerFieldCount = 4

type settingsHeader struct {
	Settings
	ControllerCount int
	// LinkIndexes replaces Config.Cluster.Links with indexes into DistinctLinks.
	LinkIndexes   []uint16
	DistinctLinks []model.Link
}

func (h *settingsHeader) indexLinks() {
	indexes := map[model.Link]uint16{}
	for _, link := range h.Config.Cluster.Links {
		if _, found := indexes[link]; !found {
			indexes[link], h.DistinctLinks = uint16(len(h.DistinctLinks)), append(h.DistinctLinks, link)
		}
		h.LinkIndexes = append(h.LinkIndexes, indexes[link])
	}
	h.Config.Cluster.Links = nil
}

func (h *settingsHeader) restoreLinks() {
	cluster := &h.Config.Cluster
	cluster.Links = slices.Grow(cluster.Links, len(h.LinkIndexes))
	for _, index := range h.LinkIndexes {
		cluster.Links = append(cluster.Links, h.DistinctLinks[index])
	}
}

func writeSettings(output io.Writer, settings Settings) error {
	var controllers []config.Controller
	header := settingsHeader{Settings: settings}
	if settings.Config != nil {
		controllers, header.Config = settings.Config.Controllers, new(*settings.Config)
		header.Config.Controllers, header.ControllerCount = nil, len(controllers)
		header.indexLinks()
	}
	err := json.NewEncoder(output).Encode(header)
	table := csv.NewWriter(output)
	for _, controller := range controllers {
		address := string(controller.Address.AppendTo(nil))
		err = cmp.Or(err, table.Write([]string{controller.Name, controller.Zone, address, controller.PublicKey.String()}))
	}
	table.Flush()
	return cmp.Or(err, table.Error())
}

func readSettings(input io.Reader) (Settings, error) {
	var header settingsHeader
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&header); err != nil || header.Config == nil {
		return header.Settings, err
	}
	header.restoreLinks()
	table := csv.NewReader(io.MultiReader(decoder.Buffered(), input))
	table.FieldsPerRecord, table.ReuseRecord = controllerFieldCount, true
	header.Config.Controllers = make([]config.Controller, header.ControllerCount)
	for id := range header.Config.Controllers {
		fields, err := table.Read()
		if err != nil {
			return Settings{}, err
		}
		controller := &header.Config.Controllers[id]
		// Each field would retain its whole line.
		controller.Name, controller.Zone = strings.Clone(fields[0]), strings.Clone(fields[1])
		err = cmp.Or(controller.Address.UnmarshalText([]byte(fields[2])), controller.PublicKey.UnmarshalText([]byte(fields[3])))
		if err != nil {
			return Settings{}, err
		}
	}
	return header.Settings, nil
}
