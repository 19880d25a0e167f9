package labcontrol

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"io"

	"github.com/mistral-grid/gridpact/internal/config"
)

// The settings are one line of JSON. Config.Controllers follows as CSV, which decodes several times faster:
//
//	name,zone,address,public key
const controllerFieldCount = 4

type settingsHeader struct {
	Settings
	ControllerCount int
}

func writeSettings(output io.Writer, settings Settings) error {
	var controllers []config.Controller
	if settings.Config != nil {
		settings.Config = new(*settings.Config)
		controllers, settings.Config.Controllers = settings.Config.Controllers, nil
	}
	err := json.NewEncoder(output).Encode(settingsHeader{settings, len(controllers)})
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
	table := csv.NewReader(io.MultiReader(decoder.Buffered(), input))
	table.FieldsPerRecord, table.ReuseRecord = controllerFieldCount, true
	header.Config.Controllers = make([]config.Controller, header.ControllerCount)
	for id := range header.Config.Controllers {
		fields, err := table.Read()
		if err != nil {
			return Settings{}, err
		}
		controller := &header.Config.Controllers[id]
		controller.Name, controller.Zone = fields[0], fields[1]
		err = cmp.Or(controller.Address.UnmarshalText([]byte(fields[2])), controller.PublicKey.UnmarshalText([]byte(fields[3])))
		if err != nil {
			return Settings{}, err
		}
	}
	return header.Settings, nil
}
