package suite

import "github.com/bellhaven-photos/bellstore/internal/bench/p99plot"

// SavePlot draws one panel for each workload.
func (r *Report) SavePlot(path string) error { return p99plot.SavePanels(path, r.listPanels()) }

func (r *Report) listPanels() (panels []p99plot.Panel) {
	for _, result := range r.Runs {
		if result.Report == nil {
			continue
		}
		run := p99plot.Run{Name: result.Build, Seconds: result.Report.Traffic.Seconds}
		if faults := result.Report.Traffic.Faults; len(faults) > 0 {
			run.FaultSeconds = float64(faults[0].OffsetSeconds)
		}
		if len(panels) == 0 || panels[len(panels)-1].Title != result.Workload {
			panels = append(panels, p99plot.Panel{Title: result.Workload})
		}
		panels[len(panels)-1].Runs = append(panels[len(panels)-1].Runs, run)
	}
	return panels
}
