add_executable(fencevol-application-bench main.cpp)
target_link_libraries(fencevol-application-bench libfencevol fmt::fmt Threads::Threads)
