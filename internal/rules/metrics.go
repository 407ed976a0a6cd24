package rules

import "github.com/prometheus/client_golang/prometheus"

const metricPrefix = "phasordb_rules_"

var (
	alarmGauge = prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: metricPrefix + "alarms", Help: "Alarms that are raised or cleared, and those of both that are stale: without a valid sample for a minute.",
	}, []string{"state"})
	backlogGauge   = prometheus.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "backlog_streams", Help: "Derived streams that are being computed in the background."})
	problemGauge   = prometheus.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "problems", Help: "Streams for which a rule is not running, and rules without any stream."})
	failureCounter = prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "failures_total", Help: "Failed reads, writes, evaluations and plans."})

	undeliveredDescription = prometheus.NewDesc(metricPrefix+"undelivered_alarms", "Changes of alarms that wait for a webhook, or for their stream.", []string{"queue"}, nil)
)

// ListMetrics returns the metrics of the rules that use state.
func ListMetrics(state *State) []prometheus.Collector {
	return []prometheus.Collector{alarmGauge, backlogGauge, problemGauge, failureCounter, prometheus.CollectorFunc(state.collectQueueLengths)}
}

func (s *State) collectQueueLengths(metrics chan<- prometheus.Metric) {
	counts, _ := s.countEvents() // It fails only after Close.
	for queue, count := range counts {
		metrics <- prometheus.MustNewConstMetric(undeliveredDescription, prometheus.GaugeValue, float64(count), queue)
	}
}
