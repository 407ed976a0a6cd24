package server

import (
	"github.com/prometheus/client_golang/prometheus"
)

// Samples receives the metrics of one scrape. Names get the prefix "phasordb_",
// and labels alternates names and values.
type Samples struct{ output chan<- prometheus.Metric }

// AddGauge adds a value that can fall.
func (s Samples) AddGauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

// AddFlag adds a gauge that is 1 or 0.
func (s Samples) AddFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value)
}

// AddCounter adds a value that only rises, until it restarts at zero.
func (s Samples) AddCounter(name, help string, value float64) {
	s.add(prometheus.CounterValue, name, help, value, nil)
}

func (s Samples) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constants := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constants[labels[index]] = labels[index+1]
	}
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("phasordb_"+name, help, nil, constants), kind, value)
}

// scrapeCollector describes no metric, so the registry accepts any.
type scrapeCollector func(Samples)

func (scrapeCollector) Describe(chan<- *prometheus.Desc) {}

func (c scrapeCollector) Collect(output chan<- prometheus.Metric) { c(Samples{output}) }

// ExportMetrics calls collect for each request of /metrics.
func (e *Environment) ExportMetrics(collect func(Samples)) {
	e.metrics.MustRegister(scrapeCollector(collect))
}
