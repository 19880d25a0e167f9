package api

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestMetricsDescribeTheStations(t *testing.T) {
	f, _ := startTokenFixture(t, "alice read")
	f.server.ExportStationHealth(func() []backend.StationHealth {
		return []backend.StationHealth{{Interface: model.InterfaceModbus}, {
			Interface: model.InterfaceIEC104, IsListening: true, HasReloadFailed: true,
			CertificateExpiry: time.Unix(500, 0), AuthorityExpiry: time.Unix(700, 0),
		}}
	})
	f.assertMetrics([]string{getAuthorization("alice")},
		`fieldbus_listening{interface="modbus"} 0`, `fieldbus_listening{interface="iec104"} 1`, "iec104_reload_failed 1",
		`iec104_certificate_expiry_timestamp_seconds{file="cert"} 500`, `iec104_certificate_expiry_timestamp_seconds{file="ca"} 700`)
}
