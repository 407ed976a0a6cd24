package publisher

import "github.com/prometheus/client_golang/prometheus"

const metricPrefix = "phasordb_publish_"

var (
	frameCounter   = prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "frames_total", Help: "Live frames of an output."}, []string{"id_code"})
	flaggedCounter = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "flagged_stations_total", Help: "Stations that lacked a value after the wait, summed over the live frames.",
	}, []string{"id_code"})
	receiverGauge = prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + "receivers", Help: "Receivers that have started the data frames."}, []string{"id_code"})
)

// ListMetrics returns the metrics of all outputs.
func ListMetrics() []prometheus.Collector {
	return []prometheus.Collector{frameCounter, flaggedCounter, receiverGauge}
}
