package httpserver

import "github.com/prometheus/client_golang/prometheus"

// Metrics receives the samples of one scrape. Names get the prefix "sitefs_", and labels are
// name-value pairs.
type Metrics chan<- prometheus.Metric

// AddGauge adds a value that can go down.
func (m Metrics) AddGauge(name, help string, value float64, labels ...string) {
	m.add(prometheus.GaugeValue, name, help, value, labels)
}

// AddBoolean adds a gauge that is 1 or 0.
func (m Metrics) AddBoolean(name, help string, isTrue bool, labels ...string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	m.AddGauge(name, help, value, labels...)
}

// AddCounter adds a count since the start of the process. Its name gets the suffix "_total".
func (m Metrics) AddCounter(name, help string, value float64, labels ...string) {
	m.add(prometheus.CounterValue, name+"_total", help, value, labels)
}

func (m Metrics) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	description := prometheus.NewDesc("sitefs_"+name, help, nil, constantLabels)
	metric, err := prometheus.NewConstMetric(description, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	m <- metric
}

// collector describes no metrics in advance, which lets their labels vary between scrapes.
type collector func(Metrics)

func (collector) Describe(chan<- *prometheus.Desc)           {}
func (c collector) Collect(metrics chan<- prometheus.Metric) { c(metrics) }
