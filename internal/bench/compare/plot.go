package compare

import (
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/bench/p99plot"
)

// savePlot draws the bad day of each popularity.
func (r *Report) savePlot(path string, popularities []string) error {
	var panels []p99plot.Panel
	for _, popularity := range popularities {
		panel := p99plot.Panel{Title: fmt.Sprintf("%d of %d servers killed, %s reads", r.ServerCount/serversPerFailure, r.ServerCount, popularity)}
		for _, run := range r.Runs {
			for _, day := range run.BadDays {
				if day.Measure == measureBadDay && day.Popularity == popularity {
					panel.Runs = append(panel.Runs, p99plot.Run{Name: r.getDisplayName(run.System), Seconds: day.Seconds, FaultSeconds: faultOffset.Seconds()})
				}
			}
		}
		panels = append(panels, panel)
	}
	return p99plot.SavePanels(path, panels)
}
