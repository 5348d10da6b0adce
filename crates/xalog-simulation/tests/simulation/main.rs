mod corruption;
mod full_disk;
mod fuzzing;
mod races;
mod rebuild;
mod schedules;
mod script;
mod threads;
